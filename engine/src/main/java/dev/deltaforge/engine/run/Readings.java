package dev.deltaforge.engine.run;

import dev.deltaforge.engine.exchange.Lanes;
import dev.deltaforge.engine.operator.Slice;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.store.model.Part;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Deals one input's pending parts to the lanes that will scan and fetch them.
 *
 * <p>An archive that is kept as it came is one part, however large. With 990 of those and 2,000
 * lanes, each is cut into two slices, so that the fetch has a short task in nearly every lane. That
 * unpacks some lines twice. So it is done only on a cluster, and only if most lines are new: when
 * few have changed, unpacking is all of the fetch.
 *
 * @param mostLinesAreNew whether that is certain before any line has been compared
 */
record Readings(Runner runner, Lanes lanes, boolean mostLinesAreNew) {
  /** More slices would each still take over a quarter of the time of the whole. */
  private static final int MOST_SLICES = 4;

  private record Placed(int ordinal, Slice slice) {}

  /** Returns each lane's slices by the ordinals of their parts, which start at {@code first}. */
  Map<Integer, Map<Integer, Slice>> deal(List<Part> parts, int first) {
    int most = mostSlices(parts);
    List<Placed> all = new ArrayList<>();
    for (int i = 0; i < parts.size(); i++) {
      for (Slice slice : slicesOf(parts.get(i), most)) {
        all.add(new Placed(first + i, slice));
      }
    }
    int[] readers =
        runner.readers(all.stream().map(it -> it.slice().part().spot()).toList(), lanes.count());
    Map<Integer, Map<Integer, Slice>> byLane = new HashMap<>();
    for (int i = 0; i < all.size(); i++) {
      Placed next = all.get(i);
      int lane = readers[i];
      // A lane holds one slice of a part at most. No part has more slices than there are lanes.
      while (byLane.getOrDefault(lane, Map.of()).containsKey(next.ordinal())) {
        lane = (lane + 1) % lanes.count();
      }
      byLane.computeIfAbsent(lane, none -> new TreeMap<>()).put(next.ordinal(), next.slice());
    }
    return byLane;
  }

  private int mostSlices(List<Part> parts) {
    long archives = parts.stream().filter(Readings::isArchive).count();
    return archives > 0 && mostLinesAreNew && !runner.workers().isEmpty()
        ? (int) Math.min(MOST_SLICES, lanes.count() / archives)
        : 1;
  }

  private List<Slice> slicesOf(Part part, int most) {
    long count = Math.min(most, part.rawBytes() / runner.thresholds().spills().sliceBytes());
    return count > 1 && isArchive(part)
        ? Slice.ofArchive(part, (int) count)
        : List.of(Slice.whole(part));
  }

  /**
   * An uncompressed file that is kept as it came passes too, but its parts are too small to cut.
   */
  private static boolean isArchive(Part part) {
    return part.original() != null;
  }
}
