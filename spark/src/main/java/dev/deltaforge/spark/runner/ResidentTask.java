package dev.deltaforge.spark.runner;

import dev.deltaforge.engine.task.Stage;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.spark.exchange.Link;
import dev.deltaforge.spark.worker.Outcome;
import dev.deltaforge.spark.worker.StageWork;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The driver's record of one task on resident workers. Confined to its workflow's thread. */
final class ResidentTask {
  /** An attempt that has not ended. */
  static final class Try {
    final long id;
    final int number;
    final Link link;
    final long startNanos = System.nanoTime();

    /** The senders whose pushes did not reach it, and those that were asked to send again. */
    final BitSet lacking = new BitSet();

    final BitSet requested = new BitSet();

    /** False while it waits for the driver to see to its input. */
    boolean isLaunched;

    /** The worker to which it pushes the pieces of each shard, or none. */
    List<Link> pushesTo = List.of();

    Try(long id, int number, Link link) {
      this.id = id;
      this.number = number;
      this.link = link;
    }
  }

  /** A finished attempt, whose worker holds its pieces for as long as that link is open. */
  record Output(Try attempt, Outcome.Kept<?> outcome) {
    boolean reaches(ResidentTask later) {
      BitSet shards = outcome.reached().get(later.stage.number());
      return shards != null && shards.get(later.shard());
    }

    /** Returns whether its piece for that shard was made on that worker, or pushed to it. */
    boolean shouldBeAt(Link worker, int shard) {
      return attempt.link == worker
          || (!attempt.pushesTo.isEmpty() && attempt.pushesTo.get(shard) == worker);
    }
  }

  final Stage<?> stage;
  final StageWork work;
  final Task<?> task;

  /** The one worker that is to run it, or null if any may. */
  final Link only;

  final List<Try> tries = new ArrayList<>();

  /** The first counts. The others were made since the first's pieces were out of reach. */
  final List<Output> outputs = new ArrayList<>();

  /** The executor of each attempt that failed or was lost. */
  final List<String> failedOn = new ArrayList<>();

  int started;

  ResidentTask(Stage<?> stage, StageWork work, Task<?> task) {
    this(stage, work, task, null);
  }

  private ResidentTask(Stage<?> stage, StageWork work, Task<?> task, Link only) {
    this.only = only;
    this.stage = stage;
    this.work = work;
    this.task = task;
  }

  /** Returns a task that does the same on that worker, but saves nothing and is nobody's input. */
  ResidentTask rehearsalOn(Link worker) {
    return new ResidentTask(stage, work.discardingWrites(), task, worker);
  }

  int shard() {
    return task.shard();
  }

  boolean runsOn(Link link) {
    return tries.stream().anyMatch(attempt -> attempt.link == link);
  }

  boolean outputsDiffer() {
    return outputs.stream()
            .map(
                it ->
                    it.outcome().result() instanceof Workflow.Sender sender
                        ? sender.summaryOfSent()
                        : "")
            .distinct()
            .count()
        > 1;
  }
}
