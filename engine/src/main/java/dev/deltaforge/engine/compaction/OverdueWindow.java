package dev.deltaforge.engine.compaction;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.engine.shuffle.Shards;
import dev.deltaforge.engine.state.Note;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Segment;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * The partitions in which one run looks for overdue compactions. To look at a million segments
 * takes over a second, so a run looks at a share that follows what it wrote. Segments pile up only
 * where runs write, so the window moves from run to run among the written partitions.
 */
record OverdueWindow(int first, int last, long turn) {
  private static final Note<Long> TURN = Note.lasting("compaction turn", Codec.of(Long.class));
  private static final long LEAST_ITEMS = 1 << 14;
  private static final long ITEMS_A_WRITTEN_SEGMENT = 8;

  /** Its multiples leave even gaps, however wide the windows are. */
  private static final double GOLDEN_RATIO = 0.6180339887498949;

  /** Returns none if the run can afford to look at the whole state. */
  static Optional<OverdueWindow> of(State state, List<Segment> written, int partitions) {
    long affordable = LEAST_ITEMS + ITEMS_A_WRITTEN_SEGMENT * written.size();
    long items =
        state.sets().values().stream().mapToLong(List::size).sum()
            + state.blobs().values().stream().mapToLong(List::size).sum();
    if (items <= affordable) {
      return Optional.empty();
    }
    BitSet touched = new BitSet();
    written.forEach(segment -> touched.set(segment.firstPartition(), segment.lastPartition() + 1));
    long turn = TURN.readFrom(state).orElse(0L) + 1;
    long skipped = (long) (turn * GOLDEN_RATIO % 1 * touched.cardinality());
    int middle = touched.stream().skip(skipped).findFirst().orElse(0);
    // Windows are aligned, so that the first and last partitions get as many turns as the others.
    int count = (int) Math.min(partitions, (items + affordable - 1) / affordable);
    Shards windows = new Shards(count, partitions);
    int chosen = windows.of(middle);
    return Optional.of(new OverdueWindow(windows.first(chosen), windows.last(chosen), turn));
  }

  /** Returns the segments and blob files that overlap it. */
  State partOf(State state) {
    return state.within(first, last);
  }

  State passedIn(State next) {
    return TURN.savedIn(next, turn);
  }
}
