package dev.deltaforge.engine.operator.costly;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.costly.CostlyMap;
import dev.deltaforge.api.graph.RowRefusedException;
import dev.deltaforge.engine.operator.RoundTrip;
import dev.deltaforge.engine.watch.JobPools;
import dev.deltaforge.engine.watch.TaskMonitor;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.Secrets;
import dev.deltaforge.guard.GuardedLoader;
import dev.deltaforge.store.io.ProgressDeadline;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Calls a costly map's function for one task, with retries. Once a call has failed for good it
 * makes no others. No failure blames a record, so none leads to a quarantine. Thread-safe.
 */
final class RetryingCaller<V, A> {
  private static final long FIRST_PAUSE_MILLIS = 250;
  private static final long LONGEST_PAUSE_MILLIS = 30_000;
  private static final int LONGEST_QUOTE = 200;
  private static final int MOST_CAUSES = 6;

  /** By default 15 minutes, since the clients of some models wait ten for an answer. */
  private static final int BUDGETS_OF_SILENCE = 45;

  private static final Pattern HTTP_WORKER = Pattern.compile("HttpClient-\\d+-Worker-\\d+");
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final CostlyMap<V, A> map;
  private final BooleanSupplier mayCall;
  private final AtomicReference<DeltaForgeException> failure = new AtomicReference<>();
  private final CountDownLatch stopped = new CountDownLatch(1);
  private final TaskMonitor task = TaskMonitor.current();
  private final AtomicInteger underWay = new AtomicInteger();
  private volatile boolean metTaint;
  private volatile boolean hasGivenUp;

  /** Must be made on the task's thread. */
  RetryingCaller(CostlyMap<V, A> map, BooleanSupplier mayCall) {
    this.map = map;
    this.mayCall = mayCall;
  }

  /** Returns the class loader of the function. */
  ClassLoader loader() {
    return map.origin().loader();
  }

  /** Decodes values into the function's own classes, and returns the call for them. */
  Callable<List<byte[]>> callFor(List<byte[]> encoded) {
    List<V> values =
        encoded.stream().map(bytes -> map.values().read(new RowReader().reset(bytes, 0))).toList();
    return () -> call(values);
  }

  /** Returns the encoded answers, or none if this call or an earlier one has failed. */
  private List<byte[]> call(List<V> values) {
    long pauseMillis = FIRST_PAUSE_MILLIS;
    for (int attempt = 1; stopped.getCount() > 0; attempt++) {
      while (stopped.getCount() > 0 && !mayCall.getAsBoolean()) {
        pause(FIRST_PAUSE_MILLIS);
      }
      try {
        return callOnce(values, attempt == map.limits().attempts());
      } catch (OutOfMemoryError e) {
        throw e;
      } catch (Error e) {
        fail(ErrorCode.USER_CODE, "threw " + withCauses(e), values, "Fix the job.");
      } catch (Throwable e) {
        if (attempt == map.limits().attempts()) {
          String what = "failed %d times, last with %s".formatted(attempt, withCauses(e));
          fail(ErrorCode.UNAVAILABLE, what, values, "Run again once its service is back.");
        }
        pause(pauseMillis);
        pauseMillis = Math.min(LONGEST_PAUSE_MILLIS, 2 * pauseMillis);
      }
    }
    return List.of();
  }

  /** Returns the first failure, or null. It holds no class of the job's, and so can be sent. */
  DeltaForgeException failure() {
    return failure.get();
  }

  /** Starts no further call, and ends the pauses between attempts. */
  void stop() {
    stopped.countDown();
  }

  /** Stops, and taints the job's classes if a call is under way, which may then be interrupted. */
  void abandon() {
    stop();
    if (underWay.get() > 0) {
      task.taint();
    }
  }

  /** Returns whether it has left values unanswered, since the job's classes were tainted. */
  boolean hasMetTaint() {
    return metTaint;
  }

  /** Returns whether nobody is to wait for the calls under way, whose answers would not count. */
  boolean hasGivenUp() {
    return hasGivenUp;
  }

  /** A call moves whenever its thread runs, as to compute, to poll or to read part of a reply. */
  private ProgressDeadline deadlineFor(List<V> values) {
    long thread = Thread.currentThread().getId();
    Duration limit = Duration.ofMillis(task.budgetMillis()).multipliedBy(BUDGETS_OF_SILENCE);
    return ProgressDeadline.start(
        limit,
        () -> THREADS.getThreadCpuTime(thread) + httpWorkersNanos(),
        () -> {
          fail(
              ErrorCode.UNAVAILABLE,
              "has waited %d s for an answer".formatted(limit.toSeconds()),
              values,
              "Run again. If a call needs that long, raise --record-budget.");
          // The call may hold a lock or a connection, so the next try needs fresh classes.
          task.taint();
          hasGivenUp = true;
        });
  }

  /**
   * The JDK's HTTP client reads replies on workers, while the caller sleeps. The job's other
   * threads do not count, since selectors and timers wake even if nothing comes.
   */
  private long httpWorkersNanos() {
    return JobPools.threads().stream()
        .filter(
            it ->
                it.getContextClassLoader() == loader()
                    && HTTP_WORKER.matcher(it.getName()).matches())
        .mapToLong(it -> THREADS.getThreadCpuTime(it.getId()))
        .sum();
  }

  private List<byte[]> callOnce(List<V> values, boolean isLast) throws Exception {
    underWay.incrementAndGet();
    try (var unused = deadlineFor(values)) {
      if (stopped.getCount() == 0) {
        return List.of();
      }
      List<byte[]> answers =
          task.isTainted() ? List.of() : encode(values, map.function().call(values));
      if (!task.isTainted() && task.notedFailure().isEmpty()) {
        return answers;
      }
      metTaint = true;
      stop();
      return List.of();
    } catch (Throwable e) {
      // A function that is retried has to expect its own exceptions.
      if (e instanceof Error || isLast) {
        task.taint();
      }
      throw e;
    } finally {
      underWay.decrementAndGet();
      // The task still returns the answers that it got before.
      task.notedFailure()
          .ifPresent(
              noted -> {
                failure.compareAndSet(null, noted);
                stop();
              });
    }
  }

  /** Each answer is read back, because one that cannot be would fail every later run. */
  private List<byte[]> encode(List<V> values, List<A> answers) {
    try {
      if (answers.size() != values.size()) {
        throw new IllegalStateException("it gave %d answers".formatted(answers.size()));
      }
      List<byte[]> encoded = new ArrayList<>();
      RowWriter out = new RowWriter().telling(RoundTrip::check);
      for (A answer : answers) {
        map.answers().write(out.truncate(0), answer);
        var unused = map.answers().read(new RowReader().reset(out.bytes(), 0));
        encoded.add(out.toArray());
      }
      return encoded;
    } catch (RowRefusedException e) {
      fail(ErrorCode.USER_CODE, "returned what cannot be saved", values, e.getMessage());
      return List.of();
    } catch (RuntimeException e) {
      String advice = "It must return one answer for each value, and nothing may be null.";
      fail(ErrorCode.USER_CODE, "returned what cannot be saved: " + quote(e), values, advice);
      return List.of();
    }
  }

  /** Pauses have jitter, so that the calls which failed together do not all come back together. */
  private void pause(long millis) {
    try {
      long varied = ThreadLocalRandom.current().nextLong(millis * 3 / 4, millis * 5 / 4);
      var unused = stopped.await(varied, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      fail(ErrorCode.UNAVAILABLE, "was interrupted", List.of(), "Run again.");
    }
  }

  /** Quotes the values only if the job is at fault. In an outage they are beside the point. */
  private void fail(ErrorCode code, String what, List<V> values, String advice) {
    String call =
        values.size()
            + (values.size() == 1 ? " value" : " values")
            + (code == ErrorCode.USER_CODE ? ": " + quote(values) : "");
    String message =
        """
        The costly map '%s' %s. The call was for %s. Nothing was published or \
        quarantined, and the batches stay pending. %s"""
            .formatted(map.name(), what, call, advice);
    failure.compareAndSet(null, new DeltaForgeException(code, message));
    stop();
  }

  /** A client's own exception often says little, and a cause may name the address that failed. */
  private String withCauses(Throwable thrown) {
    return Stream.iterate(thrown, Objects::nonNull, Throwable::getCause)
        .limit(MOST_CAUSES)
        .map(this::quote)
        .distinct()
        .collect(Collectors.joining(", caused by "));
  }

  /** A failure is saved in the store, and a client's exception may repeat its key. */
  private String quote(Object thing) {
    String text = String.valueOf(thing);
    if (loader() instanceof GuardedLoader guarded) {
      for (String secret : guarded.guard().policy().secrets()) {
        String value = System.getenv().getOrDefault(secret, "").strip();
        text = Secrets.mask(text, value, "$" + secret);
      }
    }
    return text.length() <= LONGEST_QUOTE ? text : text.substring(0, LONGEST_QUOTE) + "…";
  }
}
