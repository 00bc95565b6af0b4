package dev.deltaforge.engine.compaction;

import dev.deltaforge.engine.state.DeadBytes;
import dev.deltaforge.engine.state.StateEdit;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Segment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** What some jobs have written, each of which has the digest of the segments that it read. */
final class CompactedSegments {
  private final List<Done> done = new ArrayList<>();

  private record Done(CompactionJob job, List<Segment> made) {}

  void add(CompactionJob job, List<Segment> made) {
    job.checkSumIs(Segment.digestOf(made));
    done.add(new Done(job, made));
  }

  /** Replaces the segments in the state for which the jobs were chosen. */
  State replacing(State state) {
    StateEdit edit = new StateEdit(state);
    DeadBytes dead = new DeadBytes(state);
    for (Done each : done) {
      edit.remove(each.job.set(), each.job.segments());
      edit.add(each.job.set(), each.made);
      dead.add(each.job.segments());
    }
    return dead.notedIn(edit.finish());
  }

  /** Replaces them in a later state, unless that has lost any. */
  Optional<State> appliedTo(State later) {
    Map<String, Set<Segment>> missing = new HashMap<>();
    for (Done each : done) {
      missing.computeIfAbsent(each.job.set(), set -> new HashSet<>()).addAll(each.job.segments());
    }
    missing.forEach((set, segments) -> later.segments(set).forEach(segments::remove));
    return missing.values().stream().allMatch(Set::isEmpty)
        ? Optional.of(replacing(later))
        : Optional.empty();
  }
}
