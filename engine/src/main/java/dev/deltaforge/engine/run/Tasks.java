package dev.deltaforge.engine.run;

import dev.deltaforge.engine.exchange.Lanes;
import dev.deltaforge.engine.operator.Assignment;
import dev.deltaforge.engine.plan.Plan;
import dev.deltaforge.engine.state.Destination;
import dev.deltaforge.engine.state.Sets;
import dev.deltaforge.engine.task.Thresholds;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.sorted.Segment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Describes a stage's tasks: one for each lane that has work, which is told only of its share. */
record Tasks(
    Plan plan,
    Thresholds thresholds,
    Lanes lanes,
    Pending pending,
    Map<Integer, Map<String, Map<Integer, Part>>> partsByLane,
    Destination destination,
    State base,
    long salt,
    boolean full) {

  List<StageTask> of(int stage, BitSet lanesWithBlocks, boolean handsOver) {
    Map<Integer, Map<String, Map<Integer, Part>>> parts =
        stage == Plan.SCAN || stage == Plan.FETCH ? partsByLane : Map.of();
    BitSet busy = (BitSet) lanesWithBlocks.clone();
    if (stage == Plan.SCAN) {
      parts.keySet().forEach(busy::set);
      if (pending.hasMarks()) {
        busy.set(0);
      }
    } else if ((stage == Plan.SIEVE && !pending.replaced().isEmpty())
        || (stage == Plan.MAP && full)) {
      busy.set(0, lanes.count());
    }
    Map<Integer, Map<String, List<Segment>>> saved = savedByLane(stage, busy);
    Map<String, long[]> spreadKeys = full ? Map.of() : SpreadKeys.of(base).hashes();
    return busy.stream()
        .mapToObj(
            lane ->
                new Assignment(
                    thresholds,
                    lanes,
                    lane,
                    full,
                    saved.getOrDefault(lane, Map.of()),
                    parts.getOrDefault(lane, Map.of()),
                    Set.copyOf(pending.replaced()),
                    stage <= Plan.SIEVE ? pending.timelines() : Map.of(),
                    spreadKeys,
                    salt,
                    0))
        .map(assignment -> new StageTask(stage, assignment, destination, handsOver))
        .toList();
  }

  Tasks following(Choice choice) {
    return new Tasks(
        plan, thresholds, lanes, pending, partsByLane, destination, base, salt, choice.isFull());
  }

  private Map<Integer, Map<String, List<Segment>>> savedByLane(int stage, BitSet busy) {
    Map<Integer, Map<String, List<Segment>>> byLane = new HashMap<>();
    for (String set : setsReadIn(stage)) {
      for (Segment segment : base.segments(set)) {
        int last = lanes.of(segment.lastPartition());
        for (int lane = lanes.of(segment.firstPartition()); lane <= last; lane++) {
          if (busy.get(lane)) {
            byLane
                .computeIfAbsent(lane, number -> new HashMap<>())
                .computeIfAbsent(set, name -> new ArrayList<>())
                .add(segment);
          }
        }
      }
    }
    return byLane;
  }

  private List<String> setsReadIn(int stage) {
    return plan.runBy(stage).stream()
        .flatMap(station -> station.operator().sets().stream())
        .filter(set -> !full || Sets.isPrecious(set))
        .toList();
  }
}
