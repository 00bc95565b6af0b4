package dev.deltaforge.spark.worker;

import java.io.Serializable;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;

/**
 * Lets only one attempt of a task call costly maps at a time. Such a task is slow because its
 * service is, so a speculative attempt would only pay for the same calls again. That attempt stands
 * by instead, and takes over if the first fails or its executor is given up. Confined to the thread
 * of the driver's plugin.
 */
final class Turns {
  /** Is answered with whether the attempt may begin. */
  record Request(MapAttempts.Id id) implements Serializable {}

  private final LongPredicate isRunning;
  private final Map<MapAttempts.TaskId, Long> holders = new HashMap<>();

  /** {@code isRunning} says whether the scheduler still waits for the attempt with this id. */
  Turns(LongPredicate isRunning) {
    this.isRunning = isRunning;
  }

  boolean grant(Request request) {
    holders.values().removeIf(attempt -> !isRunning.test(attempt));
    long asking = request.id().attempt();
    return holders.computeIfAbsent(request.id().task(), free -> asking) == asking;
  }
}
