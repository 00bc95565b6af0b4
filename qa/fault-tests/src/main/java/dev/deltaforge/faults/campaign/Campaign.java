package dev.deltaforge.faults.campaign;

import dev.deltaforge.faults.check.Report;
import dev.deltaforge.faults.history.Clock;
import dev.deltaforge.faults.history.Event.Struck;
import dev.deltaforge.faults.history.Event.Stuck;
import dev.deltaforge.faults.history.History;
import dev.deltaforge.faults.load.Load;
import dev.deltaforge.faults.load.Pages;
import dev.deltaforge.faults.product.Daemon;
import dev.deltaforge.faults.product.Deployment;
import dev.deltaforge.faults.product.Http;
import dev.deltaforge.faults.strike.Cure;
import dev.deltaforge.faults.strike.Missed;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;

/** A running deployment under load, which takes rounds of faults and then gives its report. */
public final class Campaign implements AutoCloseable {
  private final Deployment deployment;
  private final Path historyFile;
  private final Random random;
  private final Load load;

  private record Open(Fault fault, String victims, long startUs, Cure cure) {}

  public Campaign(Deployment deployment, long seed, Path historyFile) throws IOException {
    this(deployment, seed, Pages.SMALL, historyFile);
  }

  public Campaign(Deployment deployment, long seed, Pages pages, Path historyFile)
      throws IOException {
    this(deployment, seed, pages, historyFile, new Random(seed));
    load.awaitProgress();
  }

  private Campaign(Deployment deployment, long seed, Pages pages, Path historyFile, Random random)
      throws IOException {
    this.deployment = deployment;
    this.historyFile = historyFile;
    this.random = random;
    load = new Load(deployment.servers(), new Http(null), seed, pages, historyFile);
    if (deployment.daemons().stream().anyMatch(Aim.INGEST::fits)) {
      load.addIngestWriters(seed);
    }
  }

  /** Starts the load and awaits no progress, for a system that may stop at once. */
  public static Campaign withoutWaiting(Deployment deployment, long seed, Path historyFile)
      throws IOException {
    return new Campaign(deployment, seed, Pages.SMALL, historyFile, new Random(seed));
  }

  /** Adds snapshots, pins, backups and deployments to the load. */
  public void addAdminTasks() {
    load.addSnapshotsAndPins();
    load.addOperator(deployment.access(), historyFile.getParent());
  }

  public Load load() {
    return load;
  }

  /**
   * Strikes with each fault in turn, runs {@code meanwhile}, cures all, and waits until all is
   * healthy and publishing. Returns the faults that truly struck.
   */
  public List<Fault> round(List<Fault> faults, Runnable meanwhile) {
    List<String> taken = new ArrayList<>();
    Deque<Open> open = new ArrayDeque<>();
    List<Fault> struck = new ArrayList<>();
    try {
      for (Fault fault : faults) {
        Clock.pause(open.isEmpty() ? 0 : random.nextInt(1500));
        unlessMissed(fault, () -> open.push(strike(fault, taken)));
      }
      if (!open.isEmpty()) {
        meanwhile.run();
      }
    } finally {
      for (Open one : open) {
        unlessMissed(one.fault(), () -> struck.add(cure(one)));
      }
    }
    say("healing");
    deployment.start(Map.of());
    load.awaitProgress();
    return struck;
  }

  public Report finish() throws IOException {
    load.finish(Load.TIME_TO_FINISH);
    return Report.of(History.read(historyFile));
  }

  /** Ends a campaign whose system has had its time to recover, and has not. */
  public Report giveUp(String why) throws IOException {
    say(why);
    load.note(new Stuck(why));
    load.finish(Duration.ofSeconds(10));
    return Report.of(History.read(historyFile));
  }

  @Override
  public void close() throws IOException {
    load.close();
  }

  private Open strike(Fault fault, List<String> taken) {
    List<Daemon> victims = new ArrayList<>();
    for (Aim aim : fault.aims()) {
      List<Daemon> fitting =
          deployment.daemons().stream()
              .filter(daemon -> aim.fits(daemon) && !taken.contains(daemon.name()))
              .toList();
      Missed.unless(!fitting.isEmpty(), "no " + aim + " was left");
      Daemon victim = fitting.get(random.nextInt(fitting.size()));
      victims.add(victim);
      taken.add(victim.name());
    }
    String names =
        victims.isEmpty()
            ? "all"
            : victims.stream().map(Daemon::toString).collect(Collectors.joining(", "));
    say(fault.kind() + " of " + names);
    return new Open(fault, names, Clock.nowUs(), fault.strike().apply(victims));
  }

  private Fault cure(Open open) {
    open.cure().apply();
    load.note(new Struck(open.fault().kind(), open.victims(), open.startUs(), Clock.nowUs()));
    return open.fault();
  }

  private static void unlessMissed(Fault fault, Runnable step) {
    try {
      step.run();
    } catch (Missed missed) {
      say(fault.kind() + " does not count: " + missed.getMessage());
    }
  }

  private static void say(String news) {
    System.err.printf("%tT %s%n", LocalTime.now(), news);
  }
}
