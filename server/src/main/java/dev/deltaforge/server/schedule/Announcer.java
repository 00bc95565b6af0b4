package dev.deltaforge.server.schedule;

import dev.deltaforge.engine.report.Progress;
import dev.deltaforge.server.election.Activity;
import dev.deltaforge.server.election.Activity.Failure;
import dev.deltaforge.server.election.Activity.Running;
import dev.deltaforge.server.election.Council;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.RecordAtFault;
import java.time.Instant;

/** Tells all servers what the leader is doing and how its last run ended. Thread-safe. */
final class Announcer {
  private final Council council;
  private final Work work;
  private Failure lastFailure;
  private boolean closed;

  /** Goes on counting the failures of the leader before. */
  Announcer(Council council, Work work) {
    this.council = council;
    this.work = work;
    lastFailure = council.activity().lastFailure();
  }

  void idle() {
    announce(null);
  }

  /** Returns what announces each stage of a run that starts now. */
  Progress running() {
    Instant started = Instant.now();
    return (stage, stages, name) -> announce(new Running(started, stage, stages, name));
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

  /** Once this returns nothing more is announced, so the next leader's news stands. */
  synchronized void close() {
    closed = true;
  }

  private synchronized void announce(Running running) {
    if (!closed) {
      Double freshnessS = work.lastFreshness().map(wait -> wait.toMillis() / 1e3).orElse(null);
      council.announce(new Activity(running, lastFailure, freshnessS));
    }
  }
}
