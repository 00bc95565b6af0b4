package dev.deltaforge.spark.worker;

import java.io.Serializable;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Lets only one attempt of a task call costly maps at a time. Such a task is slow because its
 * service is, so a speculative attempt would only pay for the same calls again. That attempt stands
 * by instead, and takes over if the first fails or its executor is given up. Thread-safe.
 */
final class Turns {
  /** Is answered with whether the attempt may begin. */
  record Request(MapAttempts.Id id) implements Serializable {}

  private final Predicate<String> isAlive;
  private final Map<MapAttempts.TaskId, MapAttempts.Id> holders = new HashMap<>();

  Turns(Predicate<String> isExecutorAlive) {
    this.isAlive = isExecutorAlive;
  }

  synchronized boolean grant(Request request) {
    holders.values().removeIf(holder -> !isAlive.test(holder.executor()));
    MapAttempts.Id asking = request.id();
    return holders.computeIfAbsent(asking.task(), free -> asking).equals(asking);
  }

  /** Notes that Spark has seen an attempt end, in whatever way. */
  synchronized void ended(long attempt) {
    holders.values().removeIf(holder -> holder.attempt() == attempt);
  }
}
