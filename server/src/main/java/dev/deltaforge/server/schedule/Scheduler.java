package dev.deltaforge.server.schedule;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.deltaforge.engine.task.NoExecutorException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.FailedRecord;
import dev.deltaforge.errors.RecordAtFault;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.server.election.Activity.Failure;
import dev.deltaforge.server.election.Election;
import dev.deltaforge.server.election.Leader;
import dev.deltaforge.server.election.LeaderRequest;
import dev.deltaforge.store.io.Daemons;
import dev.deltaforge.store.io.Watch;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a server does while it leads. Runs go one at a time on its own thread; other requests,
 * called admin tasks, go beside them.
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

  private static final Duration AFTER_A_CRASH = Duration.ofSeconds(1);

  /** A job's exception may quote a whole page, and every status between servers repeats it. */
  private static final int LONGEST_MESSAGE = 16_000;

  private final LeaderWork work;
  private final Schedule schedule;
  private final Election election;
  private final Signal wakeUp;
  private final BooleanSupplier hasRivals;
  private final Maintenance maintenance;
  private final ActivityReporter reporter;
  private final DeploymentPoller deploymentPoller;

  private final RequestQueue runs = new RequestQueue();
  private final RequestQueue adminTasks = new RequestQueue();
  private final ExecutorService threads = Executors.newCachedThreadPool(Daemons.named("leader"));
  private final ExecutorService notes =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(FailedRuns.KEPT),
          Daemons.named("failed-runs"),
          new ThreadPoolExecutor.DiscardPolicy());
  private final CompletableFuture<Void> resignation = new CompletableFuture<>();
  private final CompletableFuture<Void> end;
  private final AtomicBoolean hasNewJob = new AtomicBoolean();
  private RunTrigger trigger;

  /** The report of the last run, if a request arrived during it; otherwise null. */
  private JsonNode waitedFor;

  private volatile Optional<String> seenApproval = Optional.empty();

  /**
   * Starts at once.
   *
   * @param wakeUp is raised when a batch may have been accepted
   * @param end is completed when the term ends, and by whoever wants it to
   */
  public Scheduler(
      LeaderWork work,
      Schedule schedule,
      Election election,
      Signal wakeUp,
      CompletableFuture<Void> end) {
    this(work, schedule, election, wakeUp, end, election::hasRivals);
  }

  Scheduler(
      LeaderWork work,
      Schedule schedule,
      Election election,
      Signal wakeUp,
      CompletableFuture<Void> end,
      BooleanSupplier hasRivals) {
    this.end = end;
    var unused = end.thenAccept(resignation::complete);

    this.work = work;
    this.schedule = schedule;
    this.election = election;
    this.wakeUp = wakeUp;
    this.hasRivals = hasRivals;
    maintenance = new Maintenance(work);
    reporter = new ActivityReporter(election, work);
    deploymentPoller =
        new DeploymentPoller(work, reporter, this::wakeUpIfApproved, this::onCutover);
    Daemons.patient(threads).execute(this::lead);
  }

  @Override
  public CompletableFuture<JsonNode> handle(LeaderRequest request) {
    if (request instanceof LeaderRequest.Run || request instanceof LeaderRequest.Repair) {
      CompletableFuture<JsonNode> result = runs.add(request);
      wakeUp.raise();
      return result;
    }
    CompletableFuture<JsonNode> result = adminTasks.add(request);
    try {
      Daemons.patient(threads)
          .execute(
              () ->
                  adminTasks
                      .take()
                      .ifPresent(next -> runAdminTask(next.getKey(), next.getValue())));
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
    end.complete(null);

    reporter.close();
    threads.shutdown();
    notes.shutdown();
    runs.cancelAll();
    adminTasks.cancelAll();
    deploymentPoller.close();
    maintenance.close();
    work.close();
    wakeUp.raise();
  }

  /**
   * Even the handling of a failure can fail, for lack of threads or heap. The server then resigns.
   * If it has no successor, it starts again, since nobody else starts a run while it leads.
   */
  private void lead() {
    trigger = new RunTrigger(schedule, Instant.now(), election::uploads);
    Throwable last = null;
    while (!threads.isShutdown() && !Thread.currentThread().isInterrupted()) {
      try {
        if (last != null) {
          Thread.sleep(AFTER_A_CRASH.toMillis());
          resignation.complete(null);
          fail(explain(last));
        }
        makeRuns(/* connects= */ last == null);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      } catch (Throwable e) {
        last = e;
      }
    }
    resignation.complete(null);
  }

  private void makeRuns(boolean connects) throws InterruptedException {
    try (Watch batches =
        schedule.equals(Schedule.NOW) ? work.watchBatches(wakeUp::raise) : Watch.NONE) {
      if (connects) {
        connect();
      }
      for (long seen = wakeUp.count(); !threads.isShutdown(); seen = wakeUp.count()) {
        if (!runNext()) {
          wakeUp.await(
              seen, trigger.nextCheck(Instant.now(), election.pollInterval(), batches.isLive()));
        }
      }
    }
  }

  private void connect() {
    reporter.idle();
    try {
      work.unresolvedFailure().ifPresent(reporter::inherit);
      work.connect().ifPresent(last -> trigger = new RunTrigger(schedule, last, election::uploads));
      reporter.idle();
    } catch (Throwable e) {
      fail(explain(e));
    }
  }

  private void onCutover() {
    hasNewJob.set(true);
    maintenance.compactSoon();
    maintenance.cleanSoon();
    wakeUp.raise();
  }

  /** Returns whether a run was asked for or due. */
  private boolean runNext() {
    if (hasNewJob.getAndSet(false)) {
      trigger.retryAtOnce(Instant.now());
    }
    var asked = runs.take();
    CompletableFuture<JsonNode> result =
        asked.isPresent() ? asked.get().getValue() : new CompletableFuture<>();
    long pendingBefore = 0;
    long publishedBefore = work.seemsPublished();
    boolean isAnsweredLater = false;
    try {
      noticeApproval();
      if (asked.isEmpty() && !trigger.isDue(Instant.now(), work::seemsPending)) {
        return false;
      }
      pendingBefore = work.seemsPending();
      long start = System.nanoTime();
      LeaderRequest request =
          asked.isPresent() ? asked.get().getKey() : new LeaderRequest.Run(Mode.AUTO);
      JsonNode report = run(request);
      trigger.succeeded(Duration.ofNanos(System.nanoTime() - start), pendingBefore);
      reporter.succeeded();
      JsonNode answer = orRunWaitedFor(report);
      if (request.equals(new LeaderRequest.Run(Mode.FULL))) {
        maintenance.betweenCleanUps(() -> mendAndAnswer(answer, result));
        isAnsweredLater = true;
      } else {
        result.complete(answer);
      }
    } catch (Throwable e) {
      DeltaForgeException failure = explain(e);
      if (failure.code() == ErrorCode.CANCELLED) {
        cancelled(pendingBefore);
        note(new Failure(Instant.now(), failure.code(), failure.getMessage(), 1, List.of()));
      } else {
        fail(failure);
        // The run may have published some versions before it failed.
        long tried = pendingBefore - (work.seemsPublished() - publishedBefore);
        if (failure.code() == ErrorCode.CHECK_FAILED) {
          trigger.held(Instant.now(), Math.max(0, tried));
        } else if (isCostlyToRepeat(failure)) {
          trigger.postpone(Instant.now(), Math.max(0, tried));
        }
      }
      result.completeExceptionally(failure);
      resignIfUnreachable(failure);
    } finally {
      // Its caller gets an answer even if the failure could not be handled.
      if (!isAnsweredLater) {
        result.cancel(false);
      }
    }
    return true;
  }

  /** This reads every kept version, so only the caller of the full run waits for it. */
  private void mendAndAnswer(JsonNode report, CompletableFuture<JsonNode> result) {
    try {
      work.mendBefore(report.path("version").asLong());
      result.complete(report);
    } catch (Throwable e) {
      result.completeExceptionally(explain(e));
    } finally {
      result.cancel(false);
    }
  }

  /** Each further try would wait a minute, and the executors may well reach another server. */
  private void resignIfUnreachable(DeltaForgeException failure) {
    try {
      if (Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
              .limit(16)
              .anyMatch(NoExecutorException.class::isInstance)
          && hasRivals.getAsBoolean()) {
        resignation.complete(null);
      }
    } catch (DeltaForgeException e) {
      LOG.debug("The other servers cannot be listed.", e);
    }
  }

  /** A caller who waited for the run that published its batches is told of that run. */
  private JsonNode orRunWaitedFor(JsonNode report) {
    boolean addedNothing =
        waitedFor != null && waitedFor.path("version").equals(report.get("version"));
    JsonNode answer = addedNothing ? waitedFor : report;
    waitedFor = runs.hasWaiting() ? answer : null;
    if (!addedNothing) {
      return answer;
    }
    String reason = answer.path("reason").asText() + " (this run was already under way)";
    return answer.<ObjectNode>deepCopy().put("reason", reason);
  }

  /** Any process may approve a hold, so the store is asked. Each approval starts one run. */
  private void noticeApproval() {
    Optional<String> approval = work.approval();
    if (approval.isPresent() && !approval.equals(seenApproval)) {
      seenApproval = approval;
      trigger.approved(Instant.now());
    }
  }

  /** The holds lie beside the deployment, so whoever looks for one learns of the others. */
  private void wakeUpIfApproved() {
    if (work.approval().filter(it -> !seenApproval.equals(Optional.of(it))).isPresent()) {
      wakeUp.raise();
    }
  }

  private JsonNode run(LeaderRequest request) {

    maintenance.runStarted();
    try {
      JsonNode report = work.execute(request, reporter::running);
      maintenance.compactSoon();
      return report;
    } finally {
      maintenance.cleanSoon();
    }
  }

  private void runAdminTask(LeaderRequest request, CompletableFuture<JsonNode> result) {
    try {
      JsonNode answer = work.execute(request, status -> reporter.verifying(request, status));
      reporter.ended(request);
      result.complete(answer);
    } catch (Throwable e) {
      reporter.ended(request);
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
    trigger.cancelled(Instant.now(), pending);
    reporter.idle();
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
    Failure announced = reporter.failed(failure);
    LOG.warn("A run failed ({} in a row): {}", announced.attempts(), failure.getMessage());
    note(announced);
    trigger.failed(announced.at(), announced.attempts());
    if (failure.code() == ErrorCode.UNAVAILABLE && announced.attempts() % FAILURES_TO_RESIGN == 0) {
      resignation.complete(null);
    }
  }

  /** The storage may be what failed, so this never waits for it, and may drop the note. */
  private void note(Failure failure) {
    notes.execute(
        () -> {
          try {
            work.noteFailure(failure);
          } catch (RuntimeException e) {
            LOG.debug("The failure cannot be noted in the store.", e);
          }
        });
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

  /**
   * The requests that one leader has yet to answer. Equal requests share one result for as long as
   * the work has not begun, and no longer: a run that has begun may have missed a batch that a
   * later caller knows is accepted.
   */
  private static final class RequestQueue {
    private final Map<LeaderRequest, CompletableFuture<JsonNode>> waiting = new LinkedHashMap<>();
    private final Set<CompletableFuture<JsonNode>> unanswered = new HashSet<>();
    private boolean cancelled;

    synchronized CompletableFuture<JsonNode> add(LeaderRequest request) {
      CompletableFuture<JsonNode> result =
          waiting.computeIfAbsent(request, first -> new CompletableFuture<>());
      unanswered.add(result);
      if (cancelled) {
        cancelAll();
      }
      return result;
    }

    synchronized boolean hasWaiting() {
      return !waiting.isEmpty();
    }

    /** Takes the request that has waited longest. */
    synchronized Optional<Map.Entry<LeaderRequest, CompletableFuture<JsonNode>>> take() {
      unanswered.removeIf(CompletableFuture::isDone);
      return waiting.keySet().stream()
          .findFirst()
          .map(request -> Map.entry(request, waiting.remove(request)));
    }

    /** Cancels every request, begun or not, and all that are added later. */
    synchronized void cancelAll() {
      cancelled = true;
      waiting.clear();
      unanswered.forEach(result -> result.cancel(false));
      unanswered.clear();
    }
  }
}
