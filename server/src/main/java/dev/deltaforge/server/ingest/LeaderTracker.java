package dev.deltaforge.server.ingest;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.NoRoom;
import dev.deltaforge.server.election.Stopwatch;
import dev.deltaforge.server.peer.LongCalls;
import dev.deltaforge.server.peer.Peers;
import dev.deltaforge.server.peer.Roster;
import dev.deltaforge.store.io.Daemons;
import dev.deltaforge.store.io.DiskProbe;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reports an ingest process to the leader, and so learns which server that is. Thread-safe. */
final class LeaderTracker implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderTracker.class);
  private static final Duration WITHOUT_A_LEADER_EVERY = Duration.ofSeconds(1);
  private static final Duration LONGEST_ISOLATION = Duration.ofSeconds(15);

  private final LongCalls calls;
  private final Roster roster;
  private final Thread thread = Daemons.named("roster").newThread(this::keepReporting);
  private final Stopwatch isolation = new Stopwatch();
  private final CutOffUploads uploads =
      new CutOffUploads(() -> isolation.exceeds(LONGEST_ISOLATION));
  private volatile List<String> servers;
  private volatile boolean isListed;
  private volatile boolean isRejected;
  private volatile boolean isOutdated;
  private String ownUrl;

  LeaderTracker(List<String> servers, LongCalls calls, Roster roster) {
    this.servers = List.copyOf(servers);
    this.calls = calls;
    this.roster = roster;
  }

  /** Joins the leader's generation, reports once, and then goes on in the background. */
  void start(String url) {
    var unused = report();
    ownUrl = url;
    report().ifPresent(problem -> LOG.warn("No leader lists this process yet. {}", problem));
    thread.start();
  }

  /** Returns the servers, and first the last one that was seen to lead. */
  List<String> servers() {
    return servers;
  }

  /** Returns whether it is not listed because a server has another store, or other tokens. */
  boolean isRejected() {
    return !isListed && isRejected;
  }

  /** Returns whether the leader is of another generation than the one that this process joined. */
  boolean isOutdated() {
    return isOutdated;
  }

  /** Returns what ends this process's uploads once no server has answered for long. */
  CutOffUploads uploads() {
    return uploads;
  }

  boolean isListed() {
    return isListed;
  }

  /** Has the leader stop listing this process. */
  @Override
  public void close() {
    thread.interrupt();
    try {
      thread.join();
      calls.ask(
          servers.get(0),
          Roster.TOPIC,
          roster.report(ownUrl, true),
          Roster.Reply.class,
          () -> false);
    } catch (DeltaForgeException e) {
      LOG.debug("The leader will notice by itself.", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void keepReporting() {
    try {
      while (true) {
        Thread.sleep((isListed ? Roster.REPORT_EVERY : WITHOUT_A_LEADER_EVERY).toMillis());
        boolean wasListed = isListed;
        try {
          report()
              .filter(any -> wasListed)
              .ifPresent(problem -> LOG.warn("No leader lists this process now. {}", problem));
          uploads.check();
        } catch (RuntimeException | Error e) {
          LOG.warn("This process will report again.", e);
        }
      }
    } catch (InterruptedException stopped) {
      Thread.currentThread().interrupt();
    }
  }

  /** Uploads need the temporary folder. One that is only full has room again when they end. */
  private static Optional<String> diskFailure() {
    try {
      DiskProbe.writeIn(Path.of(System.getProperty("java.io.tmpdir")));
      return Optional.empty();
    } catch (IOException e) {
      return NoRoom.explains(e)
          ? Optional.empty()
          : Optional.of("Its temporary folder has failed: " + e);
    }
  }

  /** Returns the problem, if no server answers as the leader, or this can take no uploads. */
  private Optional<String> report() {
    String problem = "The servers have elected none.";
    Optional<String> diskFailure = diskFailure();
    boolean rejected = false;
    boolean answered = false;
    List<String> toAsk = new ArrayList<>(servers);
    for (int i = 0; i < toAsk.size(); i++) {
      String url = toAsk.get(i);
      try {
        Roster.Reply reply =
            calls.ask(
                url,
                Roster.TOPIC,
                roster.report(ownUrl, diskFailure.isPresent()),
                Roster.Reply.class,
                () -> true);
        answered = true;
        isolation.stop();
        if (reply.leads()) {
          isOutdated = ownUrl != null && !reply.generation().equals(roster.generation());
          if (isOutdated) {
            problem = "The servers have started afresh.";
            break;
          }
          roster.follow(reply);
          isRejected = false;
          servers = Stream.concat(Stream.of(url), servers.stream()).distinct().toList();
          isListed = diskFailure.isEmpty();
          return diskFailure;
        }
        // A server may have been added since this process started.
        if (reply.otherLeader() != null && !toAsk.contains(reply.otherLeader())) {
          toAsk.add(reply.otherLeader());
        }
      } catch (DeltaForgeException e) {
        problem = e.getMessage();
        rejected |= e instanceof Peers.NoReplyException none && none.isFromAStranger();
      }
    }
    isolation.runWhile(!answered && !rejected);
    isRejected = rejected;
    isListed = false;
    return Optional.of(problem);
  }
}
