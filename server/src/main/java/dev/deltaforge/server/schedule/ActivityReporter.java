package dev.deltaforge.server.schedule;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.RecordAtFault;
import dev.deltaforge.protocol.RunStatus;
import dev.deltaforge.server.election.Activity;
import dev.deltaforge.server.election.Activity.Failure;
import dev.deltaforge.server.election.Election;
import dev.deltaforge.server.election.LeaderRequest;
import java.time.Instant;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/** Tells all servers what the leader is doing and how its last run ended. Thread-safe. */
final class ActivityReporter {
  private final Election election;
  private final LeaderWork work;
  private final Map<LeaderRequest, RunStatus> verifying = new IdentityHashMap<>();
  private RunStatus running;
  private RunStatus building;
  private Failure lastFailure;
  private boolean closed;

  /** Goes on counting the failures of the leader before. */
  ActivityReporter(Election election, LeaderWork work) {
    this.election = election;
    this.work = work;
    lastFailure = election.activity().lastFailure();
  }

  /** Announces that no run is under way. Verifications may be. */
  void idle() {
    running(null);
  }

  synchronized void running(RunStatus status) {
    running = status;
    announce();
  }

  /** Announces how the build of a new job gets on, or with null that none is under way. */
  synchronized void building(RunStatus status) {
    if (status != null || building != null) {
      building = status;
      announce();
    }
  }

  /** Equal requests may be under way at once, so they are told apart by identity. */
  synchronized void verifying(LeaderRequest request, RunStatus status) {
    verifying.put(request, status);
    announce();
  }

  /** Announces the end of a request, if it was a verification. */
  synchronized void ended(LeaderRequest request) {
    if (verifying.remove(request) != null) {
      announce();
    }
  }

  /** Takes over a failure from the store, since no server may have outlasted it. */
  synchronized void inherit(Failure noted) {
    lastFailure = lastFailure == null ? noted : lastFailure;
    announce();
  }

  synchronized void succeeded() {
    lastFailure = null;
    idle();
  }

  /** Returns what it announced, which says how many runs have failed in a row. */
  synchronized Failure failed(DeltaForgeException cause) {
    int attempts = lastFailure == null ? 1 : lastFailure.attempts() + 1;
    lastFailure =
        new Failure(
            Instant.now(), cause.code(), cause.getMessage(), attempts, RecordAtFault.in(cause));
    idle();
    return lastFailure;
  }

  /**
   * Once this returns nothing more is announced, so the next leader's announcements are not
   * overwritten.
   */
  synchronized void close() {
    closed = true;
  }

  private void announce() {
    if (!closed) {
      Double freshnessS = work.lastFreshness().map(wait -> wait.toMillis() / 1e3).orElse(null);
      List<RunStatus> oldestFirst =
          verifying.values().stream().sorted(Comparator.comparing(RunStatus::started)).toList();
      election.announce(new Activity(running, building, oldestFirst, lastFailure, freshnessS));
    }
  }
}
