package dev.deltaforge.spark.worker;

import dev.deltaforge.worker.task.MapAttempts;
import java.io.Serializable;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Lets only one attempt of a task call costly maps at a time. Such a task is slow because its
 * service is, so a speculative attempt would only pay for the same calls again. That attempt waits
 * instead, and takes over if the first fails or its executor is given up. Thread-safe.
 */
final class CallLease {
  /** Is answered with whether the attempt may begin. */
  record Request(MapAttempts.Id id) implements Serializable {}

  /**
   * Says that an attempt has ended. Unlike Spark's event, it is never dropped, and never overtakes
   * that attempt's request.
   */
  record Release(MapAttempts.Id id, boolean succeeded) implements Serializable {}

  private record Holder(MapAttempts.Id id, Instant until) {}

  /**
   * A success keeps the lease while Spark kills the other attempts. One that is still alive after
   * that is needed, since the result was lost.
   */
  private static final Duration TIME_TO_KILL = Duration.ofSeconds(5);

  private final Predicate<String> isAlive;
  private final InstantSource clock;
  private final Map<MapAttempts.TaskId, Holder> holders = new HashMap<>();

  CallLease(Predicate<String> isExecutorAlive, InstantSource clock) {
    this.isAlive = isExecutorAlive;
    this.clock = clock;
  }

  synchronized boolean grant(Request request) {
    Instant now = clock.instant();
    holders.values().removeIf(it -> it.until.isBefore(now) || !isAlive.test(it.id.executor()));
    Holder asking = new Holder(request.id(), Instant.MAX);
    return holders.computeIfAbsent(request.id().task(), free -> asking).equals(asking);
  }

  synchronized void release(Release release) {
    MapAttempts.Id id = release.id();
    if (holders.remove(id.task(), new Holder(id, Instant.MAX)) && release.succeeded()) {
      holders.put(id.task(), new Holder(id, clock.instant().plus(TIME_TO_KILL)));
    }
  }
}
