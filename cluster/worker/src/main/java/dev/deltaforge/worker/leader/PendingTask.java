package dev.deltaforge.worker.leader;

import dev.deltaforge.engine.task.Task;
import java.util.ArrayList;
import java.util.List;

/** A task that has no result yet. For the workflow's thread. */
final class PendingTask {
  final Task<?> task;

  /** The attempts that it relies on, the oldest first. */
  final List<Try> tries = new ArrayList<>();

  final List<Connection> failedOn = new ArrayList<>();
  int started;
  int losses;

  /** Null, unless its owner is on probation. */
  Try shadow;

  PendingTask(Task<?> task) {
    this.task = task;
  }

  Try newest() {
    return tries.get(tries.size() - 1);
  }

  boolean runsOn(Connection worker) {
    return tries.stream().anyMatch(it -> it.worker == worker);
  }
}
