package dev.deltaforge.server.standby;

import dev.deltaforge.engine.task.ExecutorWait;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.server.election.Readiness;
import dev.deltaforge.server.schedule.DaemonThreads;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A runner that a thread of its own connects and warms, until it is promoted or closed.
 * Thread-safe.
 */
final class SpareRunner implements ExecutorWait, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SpareRunner.class);

  private final Rehearser rehearser;
  private final CompletableFuture<Optional<Runner>> connected = new CompletableFuture<>();
  private volatile ExecutorWait term;
  private volatile boolean isWarm;
  private volatile boolean closed;

  private SpareRunner(Rehearser rehearser) {
    this.rehearser = rehearser;
  }

  static SpareRunner start(Function<ExecutorWait, Runner> runners, Rehearser rehearser) {
    var spare = new SpareRunner(rehearser);
    DaemonThreads.named("spare-runner").newThread(() -> spare.keep(runners)).start();
    return spare;
  }

  @Override
  public boolean goesOn(Duration inVain) {
    return standsBy() ? !closed : term.goesOn(inVain);
  }

  @Override
  public boolean standsBy() {
    return term == null;
  }

  Readiness readiness() {
    return isWarm ? Readiness.WARM : Readiness.WARMING;
  }

  /** Returns whether it got no executor, or has lost them all. */
  boolean hasFailed() {
    return connected.isDone() && connected.join().map(it -> it.workers().isEmpty()).orElse(true);
  }

  /** Waits for the runner if need be, and makes it the caller's to close. */
  Optional<Runner> promote(ExecutorWait newTerm) {
    term = newTerm;

    return connected.join();
  }

  /** Does not wait. */
  @Override
  public void close() {
    closed = true;
    var unused =
        connected.thenAcceptAsync(
            runner -> runner.ifPresent(Runner::close),
            work -> DaemonThreads.named("spare-runner-end").newThread(work).start());
  }

  private void keep(Function<ExecutorWait, Runner> runners) {
    try {
      Runner runner = runners.apply(this);
      connected.complete(Optional.of(runner));
      LOG.info("This server stands by, with executors of its own.");
      rehearser.keepWarm(runner, () -> standsBy() && !closed, () -> isWarm = true);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (Throwable e) {
      if (!closed) {
        LOG.warn("This server cannot stand by for now: {}", e.getMessage());
      }
    } finally {
      connected.complete(Optional.empty());
    }
  }
}
