package dev.deltaforge.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.faults.campaign.Aim;
import dev.deltaforge.faults.campaign.Campaign;
import dev.deltaforge.faults.campaign.Fault;
import dev.deltaforge.faults.check.Report;
import dev.deltaforge.faults.history.Clock;
import dev.deltaforge.faults.product.Cluster;
import dev.deltaforge.faults.product.Daemon;
import dev.deltaforge.faults.strike.Cure;
import dev.deltaforge.faults.strike.Signals;
import dev.deltaforge.s3server.Relay;
import dev.deltaforge.s3server.Relay.Fate;
import dev.deltaforge.s3server.S3Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The campaign on a cluster without HDFS, whose S3 server is never quite well. */
@Tag("long")
class S3ClusterIT {
  private static final List<Fate> FAULTS =
      List.of(Fate.THROTTLE, Fate.FAIL, Fate.LOSE_REPLY, Fate.CUT_REPLY, Fate.CONFLICT);
  private static final double USUAL_SHARE = 0.05;
  private static final double SHARE_IN_A_STORM = 0.3;
  private static final long OUTAGE_MILLIS = 20_000;

  private final Random random = new Random(Long.getLong("seed", 1));
  private final Map<Fate, Long> struck = new ConcurrentHashMap<>();
  private final AtomicReference<Hold> nextHold = new AtomicReference<>();
  private volatile double faultyShare = USUAL_SHARE;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  /** Keeps the next commit to a log on its way until it is released. */
  private record Hold(String log, CompletableFuture<String> key, CompletableFuture<Void> release) {}

  @Test
  void everyPromiseHoldsThroughErrorsLostRepliesAndLateCommits() throws IOException {
    Report report;
    try (S3Server s3 = S3Server.start(S3Server.Kind.S3PROXY);
        Cluster cluster =
            new Cluster(Packaged.CLI.with(s3.environment()), folder.resolve("cluster"))) {
      s3.relay().rule(this::fateOf);
      cluster.storeOnS3(s3.newLocation());
      cluster.start(Map.of());
      assertThat(cluster.daemons())
          .map(Daemon::role)
          .doesNotContain("namenode", "datanode", "journal");
      try (Campaign campaign =
          new Campaign(cluster, Long.getLong("seed", 1), folder.resolve("history.jsonl"))) {
        campaign.addAdminTasks();
        for (Fault fault :
            List.of(
                Fault.of("kill", Aim.WORKER, Signals::kill),
                Fault.of("kill", Aim.INGEST, Signals::kill),
                Fault.of("freeze", Aim.INGEST, Signals::freeze),
                Fault.of("kill", Aim.LEADING_SERVER, Signals::kill),
                failing("storm", SHARE_IN_A_STORM))) {
          assertThat(campaign.round(List.of(fault), campaign.load()::awaitProgress)).hasSize(1);
        }
        sleepThroughACleanUp(campaign, s3);
        assertThat(campaign.round(List.of(failing("outage", 1)), () -> Clock.pause(OUTAGE_MILLIS)))
            .hasSize(1);
        Fault restart =
            new Fault(
                "kill", Fault.Company.NONE, List.of(), none -> Signals.kill(cluster.daemons()));
        assertThat(campaign.round(List.of(restart), () -> {})).hasSize(1);
        report = campaign.finish();
      }
    }

    System.out.println(report + "Requests by their fate: " + struck);
    assertThat(report.findings().breaches()).isEmpty();
    assertThat(struck.keySet()).containsAll(FAULTS);
    assertThat(report.versions())
        .as("no fault may hide behind a full run")
        .noneMatch(version -> version.run().reason().contains("damaged"))
        .anyMatch(version -> version.run().mode().equals("incremental"));
  }

  /**
   * The leader freezes with a commit to each log on its way. They arrive, and it wakes, once others
   * have taken those slots and clean-up has emptied them again.
   */
  private void sleepThroughACleanUp(Campaign campaign, S3Server s3) {
    CompletableFuture<Void> release = new CompletableFuture<>();
    List<Path> slots = new ArrayList<>();
    Function<List<Daemon>, Cure> strike =
        leader -> {
          for (String log : List.of("versions", "batches")) {
            Hold hold = new Hold(log, new CompletableFuture<>(), release);
            nextHold.set(hold);
            Clock.await("a commit of " + log, hold.key::isDone);
            slots.add(s3.bucketFolder().resolveSibling(hold.key.join().substring(1)));
          }
          return Signals.freeze(leader);
        };
    Runnable meanwhile =
        () -> {
          for (int versions = 0; !slots.stream().allMatch(S3ClusterIT::isDropped); versions++) {
            assertThat(versions).as("versions until clean-up drops %s", slots).isLessThan(200);
            campaign.load().awaitProgress();
          }
          release.complete(null);
          Clock.await("a late commit to land", () -> slots.stream().anyMatch(Files::exists));
        };
    assertThat(campaign.round(List.of(Fault.of("sleep", Aim.LEADING_SERVER, strike)), meanwhile))
        .hasSize(1);
  }

  private static boolean isDropped(Path slot) {
    Path epoch = slot.getParent();
    return Files.exists(Path.of(epoch.getParent() + "-dropped").resolve(epoch.getFileName()))
        && Files.notExists(slot);
  }

  private Fault failing(String kind, double share) {
    return new Fault(
        kind,
        Fault.Company.NONE,
        List.of(),
        none -> {
          faultyShare = share;
          return () -> faultyShare = USUAL_SHARE;
        });
  }

  private Fate fateOf(Relay.Request request) {
    boolean isPut = request.method().equals("PUT") && !request.target().contains("?");
    Hold hold = nextHold.get();
    if (isPut
        && hold != null
        && request.target().contains("/" + hold.log + "/")
        && nextHold.compareAndSet(hold, null)) {
      hold.key.complete(request.target());
      hold.release.join();
      return Fate.PASS;
    }
    // Only a put can conflict.
    int kinds = FAULTS.size() - (isPut ? 0 : 1);
    Fate fate = random.nextDouble() < faultyShare ? FAULTS.get(random.nextInt(kinds)) : Fate.PASS;
    struck.merge(fate, 1L, Long::sum);
    return fate;
  }
}
