package dev.deltaforge.server.schedule;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.engine.report.Mode;
import dev.deltaforge.engine.report.Progress;
import dev.deltaforge.server.election.Activity;
import dev.deltaforge.server.election.Activity.Failure;
import dev.deltaforge.server.election.Activity.Running;
import dev.deltaforge.server.election.Council;
import dev.deltaforge.server.election.Leader;
import dev.deltaforge.server.election.Order;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One term of office. Runs go one at a time on its own thread; other orders go beside them.
 *
 * <p>Its threads are never interrupted, since that would close files that readers share. A run that
 * outlasts the term is harmless, and its result is not reported.
 *
 * <p>Work may throw anything, since Spark does not declare its checked exceptions.
 */
public final class Scheduler implements Leader {
  private static final Logger LOG = LoggerFactory.getLogger(Scheduler.class);

  /** After so many failures of the storage or the cluster, the fault may be this server's. */
  private static final int FAILURES_TO_RESIGN = 3;

  /** A job may throw a whole page, and ZooKeeper hangs up on whoever sends it a megabyte. */
  private static final int LONGEST_MESSAGE = 16_000;

  private final Work work;
  private final Schedule schedule;
  private final Council council;
  private final Bell news;
  private final Upkeep upkeep;
  private final Orders runs = new Orders();
  private final Orders errands = new Orders();
  private final ExecutorService threads = Executors.newCachedThreadPool(Threads.named("leader"));
  private final CompletableFuture<Void> resignation = new CompletableFuture<>();
  private Timetable timetable;
  private volatile Failure lastFailure;

  /** Starts at once. {@code news} rings when a batch may have been accepted. */
  public Scheduler(Work work, Schedule schedule, Council council, Bell news) {
    this.work = work;
    this.schedule = schedule;
    this.council = council;
    this.news = news;
    upkeep = new Upkeep(work);
    lastFailure = council.activity().lastFailure();
    threads.execute(this::lead);
  }

  @Override
  public CompletableFuture<JsonNode> obey(Order order) {
    if (order instanceof Order.Run || order instanceof Order.Repair) {
      CompletableFuture<JsonNode> result = runs.add(order);
      news.ring();
      return result;
    }
    CompletableFuture<JsonNode> result = errands.add(order);
    try {
      threads.execute(
          () -> errands.take().ifPresent(next -> errand(next.getKey(), next.getValue())));
    } catch (RejectedExecutionException termOver) {
      result.cancel(false);
    }
    return result;
  }

  @Override
  public CompletableFuture<Void> resignation() {
    return resignation;
  }

  @Override
  public void close() {
    synchronized (this) {
      // No announcement may come after this.
      threads.shutdown();
    }
    runs.cancelAll();
    errands.cancelAll();
    upkeep.close();
    work.close();
  }

  /** However this ends, the office is given up: nobody else would start a run. */
  private void lead() {
    try {
      connect();
      while (!threads.isShutdown()) {
        long heard = news.rings();
        if (!runNext()) {
          news.await(heard, timetable.nextLook(council.pollInterval()));
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      resignation.complete(null);
    }
  }

  private void connect() {
    timetable = new Timetable(schedule, Instant.now());
    announce(null);
    try {
      work.connect().ifPresent(last -> timetable = new Timetable(schedule, last));
    } catch (Throwable e) {
      fail(explain(e));
    }
  }

  /** Returns whether a run was asked for or due. */
  private boolean runNext() {
    var asked = runs.take();
    CompletableFuture<JsonNode> result =
        asked.isPresent() ? asked.get().getValue() : new CompletableFuture<>();
    try {
      if (asked.isEmpty() && !timetable.isDue(Instant.now(), work::seemsPending)) {
        return false;
      }
      long start = System.nanoTime();
      JsonNode report = run(asked.isPresent() ? asked.get().getKey() : new Order.Run(Mode.AUTO));
      timetable.succeeded(Duration.ofNanos(System.nanoTime() - start));
      lastFailure = null;
      announce(null);
      result.complete(report);
    } catch (Throwable e) {
      DeltaForgeException failure = explain(e);
      fail(failure);
      result.completeExceptionally(failure);
    }
    return true;
  }

  private JsonNode run(Order order) {
    Instant started = Instant.now();
    upkeep.runStarted();
    try {
      JsonNode report =
          work.carryOut(
              order, (stage, stages, name) -> announce(new Running(started, stage, stages, name)));
      upkeep.mergeSoon();
      return report;
    } finally {
      upkeep.cleanSoon();
    }
  }

  private void errand(Order order, CompletableFuture<JsonNode> result) {
    try {
      result.complete(work.carryOut(order, Progress.IGNORED));
    } catch (Throwable e) {
      result.completeExceptionally(explain(e));
    }
  }

  private void fail(DeltaForgeException failure) {
    if (threads.isShutdown()) {
      return;
    }
    int attempts = lastFailure == null ? 1 : lastFailure.attempts() + 1;
    LOG.warn("A run failed ({} in a row): {}", attempts, failure.getMessage());
    lastFailure = new Failure(Instant.now(), failure.code(), failure.getMessage(), attempts);
    timetable.failed(lastFailure.at(), attempts);
    announce(null);
    if (failure.code() == ErrorCode.UNAVAILABLE && attempts % FAILURES_TO_RESIGN == 0) {
      resignation.complete(null);
    }
  }

  private synchronized void announce(Running running) {
    if (!threads.isShutdown()) {
      Double freshnessS = work.lastFreshness().map(wait -> wait.toMillis() / 1e3).orElse(null);
      council.announce(new Activity(running, lastFailure, freshnessS));
    }
  }

  private DeltaForgeException explain(Throwable failure) {
    if (failure instanceof DeltaForgeException known) {
      String message = known.getMessage();
      return message.length() <= LONGEST_MESSAGE
          ? known
          : new DeltaForgeException(
              known.code(), message.substring(0, LONGEST_MESSAGE) + "…", known);
    }
    if (!threads.isShutdown()) {
      LOG.error("The leader met an unexpected failure.", failure);
    }
    return new DeltaForgeException(
        ErrorCode.UNAVAILABLE,
        "The leader failed with %s. Accepted batches are safe. See its log.".formatted(failure),
        failure);
  }
}
