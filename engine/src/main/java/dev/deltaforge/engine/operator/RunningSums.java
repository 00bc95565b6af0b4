package dev.deltaforge.engine.operator;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.reduce.WideSum;
import java.util.Arrays;

/**
 * The sums that end a row of totals. A subtotal need not fit a long: if one does not, the low parts
 * of all are followed by their carries. A saved row never has those.
 */
public final class RunningSums {
  private final WideSum[] sums;

  public RunningSums(int count) {
    sums = new WideSum[count];
    reset();
  }

  public void reset() {
    Arrays.fill(sums, WideSum.ZERO);
  }

  public void add(int index, long value, long weight) {
    sums[index] = sums[index].plus(value, 0, weight);
  }

  /** Adds the sums of a row that has this length. */
  public void addRow(RowReader in, int length, long weight) {
    for (int i = 0; i < sums.length; i++) {
      add(i, in.readLong(), weight);
    }
    for (int i = 0; in.position() < length; i++) {
      sums[i] = sums[i].plus(0, in.readLong(), weight);
    }
  }

  public boolean areZero() {
    return Arrays.stream(sums).allMatch(WideSum.ZERO::equals);
  }

  public void writeSubtotals(RowWriter row) {
    boolean carries = false;
    for (WideSum sum : sums) {
      row.writeLong(sum.low());
      carries |= sum.carry() != 0;
    }
    for (int i = 0; carries && i < sums.length; i++) {
      row.writeLong(sums[i].carry());
    }
  }

  /** Throws unless all sums fit. */
  public void writeTotals(RowWriter row) {
    for (WideSum sum : sums) {
      row.writeLong(sum.toLong());
    }
  }
}
