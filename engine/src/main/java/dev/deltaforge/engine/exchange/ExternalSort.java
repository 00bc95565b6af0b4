package dev.deltaforge.engine.exchange;

import dev.deltaforge.engine.task.Spool;
import dev.deltaforge.engine.task.Thresholds;
import dev.deltaforge.store.sorted.Cursor;
import dev.deltaforge.store.sorted.Merge;
import java.util.ArrayList;
import java.util.List;

/** Sorts any number of routed rows in bounded memory, by spilling sorted runs. For one thread. */
public final class ExternalSort {
  private static final int BLOCK_BYTES = 64 << 10;
  private static final int RUNS_PER_MERGE = 128;

  private final SortBuffer buffer;
  private final RowSorter sorter = new RowSorter();
  private final Spool spool;
  private final long bufferBytes;

  /** A run of one level is the merge of a full level below. */
  private final List<List<SpooledRows>> levels = new ArrayList<>();

  private long held;

  public ExternalSort(int partitions, long bufferBytes, Spool spool) {
    this.buffer = new SortBuffer(partitions, Thresholds.Spills.DEFAULT.trialRows());
    this.bufferBytes = bufferBytes;
    this.spool = spool;
  }

  public void add(byte[] row, int length) {
    held += buffer.add(row, length, 1);
    if (held > bufferBytes) {
      spill(buffer.drain(sorter), 0);
      held = 0;
    }
  }

  /** Returns all the rows, once. */
  public Cursor sorted() {
    List<Cursor> runs = new ArrayList<>(List.of(buffer.drain(sorter)));
    levels.forEach(level -> level.forEach(run -> runs.add(run.cursor())));
    return Merge.of(runs);
  }

  private void spill(Cursor rows, int level) {
    if (level == levels.size()) {
      levels.add(new ArrayList<>());
    }
    List<SpooledRows> runs = levels.get(level);
    runs.add(SpooledRows.of(rows, spool, BLOCK_BYTES));
    if (runs.size() == RUNS_PER_MERGE) {
      spill(Merge.of(runs.stream().map(SpooledRows::cursor).toList()), level + 1);
      runs.clear();
    }
  }
}
