package dev.deltaforge.server.schedule;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.engine.report.Mode;
import dev.deltaforge.server.election.Activity.Failure;
import dev.deltaforge.server.election.Council;
import dev.deltaforge.server.election.Leader;
import dev.deltaforge.server.election.Order;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import dev.deltaforge.store.error.FailedRecord;
import dev.deltaforge.store.error.RecordAtFault;
import dev.deltaforge.store.io.Watch;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a server does while it leads. Runs go one at a time on its own thread; other orders, called
 * errands here, go beside them.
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

  /** A job's exception may quote a whole page, and ZooKeeper takes less than a megabyte. */
  private static final int LONGEST_MESSAGE = 16_000;

  private final Work work;
  private final Schedule schedule;
  private final Council council;
  private final Bell news;
  private final Housekeeping housekeeping;
  private final Announcer announcer;
  private final Rebuilder rebuilder;
  private final Orders runs = new Orders();
  private final Orders errands = new Orders();
  private final ExecutorService threads = Executors.newCachedThreadPool(Threads.named("leader"));
  private final CompletableFuture<Void> resignation = new CompletableFuture<>();
  private final AtomicBoolean hasNewJob = new AtomicBoolean();
  private Timetable timetable;

  /** Starts at once. {@code news} rings when a batch may have been accepted. */
  public Scheduler(Work work, Schedule schedule, Council council, Bell news) {
    this.work = work;
    this.schedule = schedule;
    this.council = council;
    this.news = news;
    housekeeping = new Housekeeping(work);
    announcer = new Announcer(council, work);
    rebuilder = new Rebuilder(work, announcer, this::switched);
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
    announcer.close();
    threads.shutdown();
    runs.cancelAll();
    errands.cancelAll();
    rebuilder.close();
    housekeeping.close();
    work.close();
    news.ring();
  }

  /** However this ends, the server resigns, since nobody else starts a run while it leads. */
  private void lead() {
    try (Watch batches =
        schedule.equals(Schedule.NOW) ? work.watchBatches(news::ring) : Watch.NONE) {
      connect();
      for (long heard = news.rings(); !threads.isShutdown(); heard = news.rings()) {
        if (!runNext()) {
          news.await(
              heard, timetable.nextLook(Instant.now(), council.pollInterval(), batches.isLive()));
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      resignation.complete(null);
    }
  }

  private void connect() {
    timetable = new Timetable(schedule, Instant.now(), council::uploads);
    announcer.idle();
    try {
      work.connect().ifPresent(last -> timetable = new Timetable(schedule, last, council::uploads));
      announcer.idle();
    } catch (Throwable e) {
      fail(explain(e));
    }
  }

  private void switched() {
    hasNewJob.set(true);
    housekeeping.mergeSoon();
    housekeeping.cleanSoon();
    news.ring();
  }

  /** Returns whether a run was asked for or due. */
  private boolean runNext() {
    if (hasNewJob.getAndSet(false)) {
      timetable.jobChanged(Instant.now());
    }
    var asked = runs.take();
    CompletableFuture<JsonNode> result =
        asked.isPresent() ? asked.get().getValue() : new CompletableFuture<>();
    long pendingBefore = 0;
    try {
      if (asked.isEmpty() && !timetable.isDue(Instant.now(), work::seemsPending)) {
        return false;
      }
      pendingBefore = work.seemsPending();
      long start = System.nanoTime();
      JsonNode report = run(asked.isPresent() ? asked.get().getKey() : new Order.Run(Mode.AUTO));
      timetable.succeeded(Duration.ofNanos(System.nanoTime() - start), pendingBefore);
      announcer.succeeded();
      result.complete(report);
    } catch (Throwable e) {
      DeltaForgeException failure = explain(e);
      if (failure.code() == ErrorCode.CANCELLED) {
        cancelled(pendingBefore);
      } else {
        fail(failure);
        if (isCostlyToRepeat(failure)) {
          timetable.hold(Instant.now(), pendingBefore);
        }
      }
      result.completeExceptionally(failure);
    }
    return true;
  }

  private JsonNode run(Order order) {

    housekeeping.runStarted();
    try {
      JsonNode report = work.carryOut(order, announcer::running);
      housekeeping.mergeSoon();
      return report;
    } finally {
      housekeeping.cleanSoon();
    }
  }

  private void errand(Order order, CompletableFuture<JsonNode> result) {
    try {
      JsonNode answer = work.carryOut(order, status -> announcer.verifying(order, status));
      announcer.ended(order);
      result.complete(answer);
    } catch (Throwable e) {
      announcer.ended(order);
      result.completeExceptionally(explain(e));
    }
  }

  /** Batches that came during the cancelled run must not start it again at once. */
  private void cancelled(long pendingBefore) {
    LOG.info("A run was cancelled.");
    long pending = pendingBefore;
    try {
      pending = work.seemsPending();
    } catch (DeltaForgeException e) {
      LOG.debug("The pending batches cannot be counted.", e);
    }
    timetable.cancelled(Instant.now(), pending);
    announcer.idle();
  }

  /** A retry would fill the heap, kill executors or use up the budget again, to the same end. */
  private static boolean isCostlyToRepeat(DeltaForgeException failure) {
    return RecordAtFault.in(failure).stream()
        .anyMatch(record -> record.cause() != FailedRecord.Cause.THREW);
  }

  private void fail(DeltaForgeException failure) {
    if (threads.isShutdown()) {
      return;
    }
    Failure announced = announcer.failed(failure);
    LOG.warn("A run failed ({} in a row): {}", announced.attempts(), failure.getMessage());
    timetable.failed(announced.at(), announced.attempts());
    if (failure.code() == ErrorCode.UNAVAILABLE && announced.attempts() % FAILURES_TO_RESIGN == 0) {
      resignation.complete(null);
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
