package dev.deltaforge.engine.operator.topk;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.operator.Sink;
import dev.deltaforge.engine.state.SetWriter;
import dev.deltaforge.zset.Digest;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.ZSetCursor;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;

/**
 * Filters the rows that totals send to an ordered reducer which groups them by their first field,
 * the <em>key prefix</em>. Rows that are far from the top are not sent. They need no second copy,
 * because all rows of a prefix lie together in the totals' own set, and can be read from there.
 *
 * <p>Invariant: for each prefix the reducer has exactly the rows up to a {@link Cutoff}. These are
 * at least {@code limit}, or else all.
 *
 * @param set where the cutoffs are saved
 * @param view gives a row as the reducer's module sees it
 * @param key writes the key that the reducer gives a row. If that is not its prefix, the row always
 *     passes
 * @param rank writes the value that the reducer orders a row by
 * @param onBytes that value, if the key is known to be the prefix and the value to be some of the
 *     row's fields. Only the rows that are sent are then decoded
 */
public record TopKFilter<T>(
    String set,
    int limit,
    UnaryOperator<T> view,
    BiConsumer<RowWriter, T> key,
    BiConsumer<RowWriter, T> rank,
    Optional<Projection> onBytes,
    Sink.Factory<T> output) {

  /** Returns how many rows a cutoff lets pass when it is chosen. */
  long length(int fewestSpares) {
    return (long) limit + Math.max(limit, fewestSpares);
  }

  /**
   * Brings the filter up to date, one key prefix at a time. Changes are buffered until the prefix's
   * last, when it is known whether the cutoff must move. To move it takes two passes over the
   * prefix. So if a prefix is big, or its changes do not fit in memory, all its rows are sent.
   */
  public static final class Update<T> {

    private final TopKFilter<T> topKFilter;
    private final Codec<T> codec;
    private final Sink<T> sink;
    private final ZSetCursor totals;
    private final ZSetCursor cutoffs;
    private final SetWriter cutoffChanges;
    private final Digest.Sum digest;
    private final long listLength;
    private final long mostRows;
    private final long mostWaitingBytes;
    private final RankedRows waiting;

    /** Holds one saved row at a time. */
    private final RankedRows saved;

    private final RowWriter keyPrefix = new RowWriter();
    private final RowWriter oldRow = new RowWriter();
    private final RowWriter newRow = new RowWriter();
    private final RowWriter scratch = new RowWriter();
    private final RowReader in = new RowReader();
    private Cutoff cutoff;
    private long rowsBefore;
    private long listedBefore;
    private boolean tooBig;

    /**
     * Reads the rows of prefixes from {@code totalsSet}, and adds all that it saves to {@code
     * digest}.
     *
     * @param filters how many share the operator's memory
     */
    public Update(
        TopKFilter<T> topKFilter,
        OperatorContext context,
        String totalsSet,
        Codec<T> codec,
        Digest.Sum digest,
        int filters) {
      this.digest = digest;
      this.topKFilter = topKFilter;
      this.codec = codec;
      sink = topKFilter.output().open(context);
      totals = context.saved(totalsSet);
      cutoffs = context.saved(topKFilter.set());
      cutoffChanges = context.changes(topKFilter.set());
      listLength = topKFilter.length(context.thresholds().topK().filterSpares());
      mostRows = context.thresholds().topK().filterPrefixRows();
      mostWaitingBytes = context.memoryBytes() / 8 / filters;
      Ranker ranker = topKFilter.onBytes().map(Projection::ranker).orElse(this::rankDecoded);
      waiting = new RankedRows(ranker);
      saved = new RankedRows(ranker);
    }

    /** Starts on the prefix whose rows begin with these bytes. */
    public void begin(byte[] prefix, int length) {
      keyPrefix.truncate(0).writeBytes(prefix, 0, length);
      boolean known = cutoffs.select(prefix, length).next();
      cutoff = known ? Cutoff.read(cutoffs, length) : Cutoff.at(Optional.empty());
      write(oldRow, -1);
      rowsBefore = cutoff.rows();
      listedBefore = cutoff.listed();
      tooBig = false;
    }

    /** Takes a change to a row of the prefix. */
    public void accept(RowWriter row, int weight) {
      if (!waiting.add(row.bytes(), keyPrefix.length(), row.length(), weight)) {
        sink.accept(decode(row.bytes()), weight);
        return;
      }
      cutoff.count(waiting, waiting.size() - 1);
      if (tooBig || cutoff.rows() > mostRows || waiting.memoryBytes() > mostWaitingBytes) {
        tooBig = true;
        if (!cutoff.listsAll()) {
          moveTo(Cutoff.at(Optional.empty()));
        }
        release();
      }
    }

    /** Ends the prefix. */
    public void end() {
      if (!tooBig && (hasRunShort() || hasGrownLong())) {
        moveTo(choose());
      }
      release();
      write(newRow, 1);
      cutoffChanges.replace(oldRow, newRow);
    }

    private boolean hasRunShort() {
      return !cutoff.listsAll() && cutoff.listed() < topKFilter.limit();
    }

    /**
     * Ties can make a list long for good, so it is cut again only when it passes a power of two.
     */
    private boolean hasGrownLong() {
      return cutoff.listed() > 2 * listLength && Long.highestOneBit(cutoff.listed()) > listedBefore;
    }

    /** Each change adds one row or retracts one, so their balance tells how many do which. */
    private Cutoff choose() {
      long retracted = (waiting.size() - (cutoff.rows() - rowsBefore)) / 2;
      RankSelector ranks = new RankSelector(listLength, retracted);
      forEachSaved(() -> ranks.add(saved, 0));
      for (int row = 0; row < waiting.size(); row++) {
        ranks.add(waiting, row);
      }
      return Cutoff.at(ranks.find());
    }

    /** Sends or retracts the saved rows between the two cutoffs, and counts all rows anew. */
    private void moveTo(Cutoff next) {
      forEachSaved(
          () -> {
            boolean listed = next.count(saved, 0);
            if (listed != cutoff.lists(saved, 0)) {
              sink.accept(decode(totals.row()), listed ? 1 : -1);
            }
          });
      for (int row = 0; row < waiting.size(); row++) {
        next.count(waiting, row);
      }
      cutoff = next;
    }

    private void release() {
      for (int row = 0; row < waiting.size(); row++) {
        if (cutoff.lists(waiting, row)) {
          scratch.truncate(0).writeBytes(keyPrefix.bytes(), 0, keyPrefix.length());
          waiting.appendSuffix(row, scratch);
          sink.accept(decode(scratch.bytes()), waiting.weight(row));
        }
      }
      waiting.clear();
    }

    /** Goes through the prefix as it was before the run, with each ranked row in {@link #saved}. */
    private void forEachSaved(Runnable action) {
      if (rowsBefore == 0) {
        return;
      }
      for (totals.select(keyPrefix.bytes(), keyPrefix.length()); totals.next(); saved.clear()) {
        if (saved.add(totals.row(), keyPrefix.length(), totals.length(), 1)) {
          action.run();
        }
      }
    }

    /** Each call gives a row of its own, since a function may change an array in it. */
    private T decode(byte[] row) {
      return topKFilter.view().apply(codec.read(in.reset(row, Partitions.PREFIX)));
    }

    @SuppressWarnings("UnusedVariable") // It is a Ranker.
    private boolean rankDecoded(byte[] bytes, int prefixEnd, int length, RowWriter out) {
      T row = decode(bytes);
      topKFilter.key().accept(scratch.truncate(0), row);
      if (!Arrays.equals(
          scratch.bytes(), 0, scratch.length(), bytes, Partitions.PREFIX, prefixEnd)) {
        return false;
      }
      topKFilter.rank().accept(out, row);
      return true;
    }

    private void write(RowWriter row, int weight) {
      row.truncate(0);
      if (cutoff.rows() != 0) {
        row.writeBytes(keyPrefix.bytes(), 0, keyPrefix.length());
        cutoff.writeTo(row);
        digest.add(row.bytes(), row.length(), weight);
      }
    }
  }
}
