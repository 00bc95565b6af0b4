package dev.deltaforge.spark.placement;

import java.util.List;
import java.util.stream.Stream;

/**
 * A cache, and the executors that share it.
 *
 * @param name outlasts restarts and applications
 * @param executors their ids; none while the worker is away or excluded
 * @param seat what its shards are chosen by, or null if that is its host. See {@link Seats}
 */
record Worker(String name, String host, int cores, List<String> executors, String seat) {
  Worker(String name, String host, int cores, List<String> executors) {
    this(name, host, cores, executors, null);
  }

  boolean isHere() {
    return !executors.isEmpty();
  }

  Worker plus(Worker other) {
    return new Worker(
        name,
        host,
        cores + other.cores,
        Stream.concat(executors.stream(), other.executors.stream()).toList());
  }
}
