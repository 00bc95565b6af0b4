package dev.deltaforge.engine.operator.topk;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.zset.Cursor;
import java.util.Arrays;
import java.util.Optional;

/**
 * The last rank that a {@link TopKFilter} lets through for one key prefix, with the number of the
 * prefix's rows. A row up to that rank is <em>listed</em>: the reducer has it.
 */
final class Cutoff {
  /** Null if every row is listed. */
  private final byte[] lastRank;

  private long rows;
  private long listed;

  private Cutoff(byte[] lastRank) {
    this.lastRank = lastRank;
  }

  /** Returns one that has counted no rows yet. Without a rank, it lists all. */
  static Cutoff at(Optional<byte[]> lastRank) {
    return new Cutoff(lastRank.orElse(null));
  }

  /** Reads what {@link #writeTo} wrote, from {@code start} in the cursor's row. */
  static Cutoff read(Cursor saved, int start) {
    RowReader in = new RowReader().reset(saved.row(), start);
    long rows = in.readLong();
    long listed = in.readLong();
    Cutoff cutoff =
        new Cutoff(
            in.readBoolean()
                ? null
                : Arrays.copyOfRange(saved.row(), in.position(), saved.length()));
    cutoff.rows = rows;
    cutoff.listed = listed;
    return cutoff;
  }

  void writeTo(RowWriter out) {
    out.writeLong(rows);
    out.writeLong(listed);
    out.writeBoolean(listsAll());
    if (!listsAll()) {
      out.writeBytes(lastRank, 0, lastRank.length);
    }
  }

  boolean listsAll() {
    return lastRank == null;
  }

  boolean lists(RankedRows ranked, int row) {
    return listsAll() || !ranked.ranksAfter(row, lastRank);
  }

  /** Counts a row that comes or goes, and returns whether it is listed. */
  boolean count(RankedRows ranked, int row) {
    boolean isListed = lists(ranked, row);
    rows += ranked.weight(row);
    listed += isListed ? ranked.weight(row) : 0;
    return isListed;
  }

  long rows() {
    return rows;
  }

  long listed() {
    return listed;
  }
}
