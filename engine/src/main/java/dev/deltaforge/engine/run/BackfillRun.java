package dev.deltaforge.engine.run;

import dev.deltaforge.engine.cost.CostModel;
import dev.deltaforge.engine.input.PendingInput;
import dev.deltaforge.engine.plan.Plan;
import dev.deltaforge.engine.shuffle.Shards;
import dev.deltaforge.engine.state.Destination;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Digest;
import dev.deltaforge.zset.Segment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A run without batches, which fills some operators' sets from the saved rows of others. The audit
 * checks that each of those rows is read exactly once.
 *
 * @param byChannel the operators that take part
 */
public record BackfillRun(Plan plan, Map<Integer, OperatorBackfill> byChannel) {
  /** Replaying a byte of saved state costs about as much as mapping this many bytes of input. */
  private static final int COST_OF_SAVED_BYTE = 8;

  /** Reads {@code base}, and returns {@code kept} with all that the operators write. */
  public RunResult run(
      Run run, State base, State kept, ModeChoice choice, Destination destination) {
    String job = run.job().identity();
    CostModel costs = CostModel.of(base, job);
    long remapped = byChannel.values().stream().filter(it -> it.scope().runsAllMaps()).count();
    long bytes = COST_OF_SAVED_BYTE * bytes() + (remapped > 0 ? costs.kept().bytes() : 0);
    Parallelism all = Parallelism.onAllMachines(run.runner(), run.partitions(), bytes);
    try (StageScheduler stages =
        run.open(plan, all, base, PendingInput.of(List.of()), destination, true)) {
      RunResult result = stages.backfill(this, kept, choice);
      if (remapped == run.job().graph().storedInputs().size()) {
        costs = costs.remapped(result.totals().mapped().fresh());
      }
      return result.withState(
          costs.savedIn(RowProfile.handedOn(result.state(), job, remapped == 0)));
    }
  }

  /** Returns the size of the saved rows that are read. */
  private long bytes() {
    return byChannel.values().stream().mapToLong(replay -> Segment.bytesOf(replay.saved())).sum();
  }

  /** Returns the digest of the saved rows that one operator is to read. */
  Digest digestOf(int channel) {
    OperatorBackfill replay = byChannel.get(channel);
    return replay == null ? Digest.EMPTY : Segment.digestOf(replay.saved());
  }

  /** Returns a stage's tasks: one for each shard that was sent rows, or has some to replay. */
  List<StageTask> tasksOf(int stage, TaskBuilder tasks, BitSet shardsSentTo) {
    Shards shards = tasks.shards();
    List<Integer> channels =
        plan.runBy(stage).stream()
            .map(Plan.PlanNode::channel)
            .filter(byChannel::containsKey)
            .toList();
    if (channels.stream().noneMatch(channel -> plan.planNodes().get(channel).stage() == stage)) {
      return List.of();
    }
    BitSet busy = (BitSet) shardsSentTo.clone();
    for (int channel : channels) {
      for (Segment segment : byChannel.get(channel).saved()) {
        busy.set(shards.of(segment.firstPartition()), shards.of(segment.lastPartition()) + 1);
      }
    }
    List<StageTask> narrowed = new ArrayList<>();
    for (StageTask task : tasks.of(stage, busy, false)) {
      Map<Integer, OperatorBackfill> own = new HashMap<>();
      channels.forEach(
          channel -> own.put(channel, byChannel.get(channel).within(shards, task.shard())));
      narrowed.add(task.replaying(own));
    }
    return narrowed;
  }
}
