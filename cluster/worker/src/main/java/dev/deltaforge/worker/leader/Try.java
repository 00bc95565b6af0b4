package dev.deltaforge.worker.leader;

import dev.deltaforge.engine.task.Task;
import dev.deltaforge.worker.task.MapAttempts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/** The leader's record of an attempt that has not reported its end. For the workflow's thread. */
final class Try {
  final int number;
  final Task<?> task;
  final Connection worker;
  final long startNanos = System.nanoTime();

  /** Null, unless it maps records. */
  final MapAttempts.Id mapping;

  /** For each shard, the worker besides its own that it gives that shard's pieces, or null. */
  final IntFunction<Connection> secondPlace;

  /** The attempts whose pieces it waits for, each with the workers that were asked for it. */
  final Map<Integer, List<Connection>> lacking = new HashMap<>();

  /** The workers that owe an answer to such a question. */
  final List<Connection> fetchingFrom = new ArrayList<>();

  long lackingSinceNanos;

  /** When its {@link dev.deltaforge.worker.task.CallPermit} was last renewed. */
  long permitNanos = startNanos;

  Try(
      int number,
      Task<?> task,
      Connection worker,
      MapAttempts.Id mapping,
      IntFunction<Connection> secondPlace) {
    this.number = number;
    this.task = task;
    this.worker = worker;
    this.mapping = mapping;
    this.secondPlace = secondPlace;
  }
}
