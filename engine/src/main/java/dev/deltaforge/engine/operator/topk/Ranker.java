package dev.deltaforge.engine.operator.topk;

import dev.deltaforge.api.codec.RowWriter;

/** Gives a row of totals the value by which an ordered reducer sorts it. */
interface Ranker {
  /**
   * Appends the rank of a row whose first field ends at {@code prefixEnd}. Returns false instead if
   * the reducer's key for the row is not that field.
   */
  boolean rank(byte[] row, int prefixEnd, int length, RowWriter out);
}
