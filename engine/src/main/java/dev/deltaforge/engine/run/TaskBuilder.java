package dev.deltaforge.engine.run;

import dev.deltaforge.engine.operator.Operator.Role;
import dev.deltaforge.engine.operator.ShardInput;
import dev.deltaforge.engine.plan.Plan;
import dev.deltaforge.engine.shuffle.Shards;
import dev.deltaforge.engine.state.Destination;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.engine.task.Thresholds;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Segment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Describes a stage's tasks: one for each shard that has work, which is told only of its share. */
record TaskBuilder(
    Plan plan,
    Coordinators coordinators,
    Thresholds thresholds,
    Shards shards,
    Destination destination,
    State base,
    boolean full) {
  List<StageTask> of(int stage, BitSet shardsWithBlocks, boolean defersWrites) {
    BitSet busy = (BitSet) shardsWithBlocks.clone();
    coordinators.addBusyShards(stage, full, busy);
    List<Plan.PlanNode> planNodes = plan.runBy(stage);
    Map<Integer, Map<String, List<Segment>>> saved = segmentsByShard(stage, busy);
    boolean maps = plan.roleOf(stage) == Role.MAPS_RECORDS;
    return busy.stream()
        .mapToObj(
            shard ->
                new ShardInput(
                    thresholds,
                    shards,
                    shard,
                    full,
                    saved.getOrDefault(shard, Map.of()),
                    coordinators.configsFor(planNodes, shard, full),
                    0))
        .map(shardInput -> new StageTask(stage, maps, shardInput, destination, defersWrites))
        .toList();
  }

  /** Returns the same tasks, which read another state. */
  TaskBuilder reading(State state) {
    return with(destination, state, full);
  }

  /**
   * Returns the tasks for the maps and the later stages, whose work costs as much as mapping {@code
   * workBytes}.
   */
  TaskBuilder following(ModeChoice choice, long workBytes) {
    boolean separatesTables =
        !choice.isFull() && workBytes > thresholds.spills().ownTableFileBytes() * shards.count();
    Destination files = separatesTables ? destination.separatingTables() : destination;
    return with(files, base, choice.isFull());
  }

  private TaskBuilder with(Destination files, State state, boolean isFull) {
    return new TaskBuilder(plan, coordinators, thresholds, shards, files, state, isFull);
  }

  /** Assigns the segments of the stage's sets to the busy shards that they overlap. */
  private Map<Integer, Map<String, List<Segment>>> segmentsByShard(int stage, BitSet busy) {
    Map<Integer, Map<String, List<Segment>>> byShard = new HashMap<>();
    for (String set : setsReadIn(stage)) {
      List<List<Segment>> ofSet = new ArrayList<>();
      for (int shard = 0; shard < shards.count(); shard++) {
        ofSet.add(new ArrayList<>());
      }
      for (Segment segment : base.segments(set)) {
        int last = shards.of(segment.lastPartition());
        for (int shard = shards.of(segment.firstPartition()); shard <= last; shard++) {
          if (busy.get(shard)) {
            ofSet.get(shard).add(segment);
          }
        }
      }
      busy.stream()
          .filter(shard -> !ofSet.get(shard).isEmpty())
          .forEach(
              shard ->
                  byShard
                      .computeIfAbsent(shard, none -> new HashMap<>())
                      .put(set, ofSet.get(shard)));
    }
    return byShard;
  }

  private List<String> setsReadIn(int stage) {
    return plan.runBy(stage).stream()
        .flatMap(planNode -> planNode.operator().sets().stream())
        .distinct()
        .filter(set -> !full || SetNames.isSourceOfTruth(set))
        .toList();
  }
}
