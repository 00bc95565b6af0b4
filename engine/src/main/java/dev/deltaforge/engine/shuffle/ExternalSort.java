package dev.deltaforge.engine.shuffle;

import dev.deltaforge.engine.task.Spool;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.MergingCursor;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Sorts any number of routed rows in bounded memory, outside a run. For one thread. */
public final class ExternalSort implements AutoCloseable {
  private static final int BLOCK_BYTES = 64 << 10;

  private final Spool spool =
      new Spool(Path.of(System.getProperty("java.io.tmpdir")), new AtomicLong());
  private final RowSorter sorter = new RowSorter();
  private final List<Cursor> sortedRuns = new ArrayList<>();
  private final SortBuffer buffer;
  private final long memoryBytes;
  private long bufferedBytes;

  public ExternalSort(int partitions, long memoryBytes) {
    this.buffer = new SortBuffer(partitions);
    this.memoryBytes = memoryBytes;
  }

  public void add(byte[] row, int length) {
    bufferedBytes += buffer.add(row, length, 1);
    if (bufferedBytes > memoryBytes) {
      sortedRuns.add(SpooledRows.of(buffer.drain(sorter), spool, BLOCK_BYTES).cursor());
      bufferedBytes = 0;
    }
  }

  /** Returns all rows, once. The cursor is valid until this is closed. */
  public Cursor finish() {
    sortedRuns.add(buffer.drain(sorter));
    return MergingCursor.of(sortedRuns);
  }

  @Override
  public void close() {
    spool.close();
  }
}
