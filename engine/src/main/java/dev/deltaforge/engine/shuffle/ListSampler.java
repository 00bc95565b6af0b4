package dev.deltaforge.engine.shuffle;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.task.Thresholds;
import dev.deltaforge.zset.Partitions;

/**
 * Decides whether one sender's {@link RowList}s travel whole. Rows in lists are not combined before
 * they are sent, so lists pay only if they are long and their keys seldom repeat.
 */
final class ListSampler {
  /** After a sample, this many times as many rows follow its verdict. */
  private static final int ROWS_PER_SAMPLED = 31;

  private final Shape key;
  private final Thresholds.Lists thresholds;
  private final RowReader in = new RowReader();
  private final int[] recentKeys;

  private boolean travelsWhole = true;
  private long rowsUntilSample;
  private int rows;
  private int lists;
  private int repeats;

  ListSampler(Shape key, Thresholds.Lists thresholds) {
    this.key = key;
    this.thresholds = thresholds;
    this.recentKeys = new int[Integer.highestOneBit(thresholds.sampleRows())];
  }

  /** Returns false if the list's rows are to be sent one by one. */
  boolean travelsWhole(RowList list) {
    rowsUntilSample -= list.count();
    if (rowsUntilSample < 0) {
      sample(list);
    }
    return travelsWhole;
  }

  private void sample(RowList list) {
    for (list.rewind(); list.next(); ) {
      RowWriter row = list.row();
      key.skip(in.reset(row.bytes(), Partitions.PREFIX));
      long hash = Partitions.hash(row.bytes(), in.position());
      int slot = (int) (hash >>> Integer.SIZE) & recentKeys.length - 1;
      repeats += recentKeys[slot] == (int) hash ? 1 : 0;
      recentKeys[slot] = (int) hash;
    }
    lists++;
    rows += list.count();
    if (rows >= thresholds.sampleRows()) {
      travelsWhole =
          rows >= lists * thresholds.fewestRows() && repeats <= rows * thresholds.mostRepeats();
      rowsUntilSample = (long) ROWS_PER_SAMPLED * rows;
      rows = 0;
      lists = 0;
      repeats = 0;
    }
  }
}
