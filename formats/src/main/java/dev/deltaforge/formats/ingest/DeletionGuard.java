package dev.deltaforge.formats.ingest;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.batch.KeyOrder;
import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.engine.input.PendingInput.PendingOperations;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.ZSetCursor;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;

/**
 * Finds how many of an input's records a snapshot or a rollback would delete.
 *
 * <p>If the numbers of records do not settle it, it reads every key on both sides, and compares
 * those with the lowest hashes. That hash is not the one of the partitions, so neither the order of
 * an export nor the sizes of files can bias the sample.
 */
public record DeletionGuard(Store store, String input, Shape key) {
  private static final int SAMPLED_KEYS = 40_000;
  private static final int FEWEST_SAMPLED_KEYS = 1_000;
  private static final int LARGER_SAMPLE = 16 * SAMPLED_KEYS;

  /** So many take about an eighth of the heap at most. */
  private static final long MOST_ORDERS =
      Math.max(2 * SAMPLED_KEYS, Math.min(2 * LARGER_SAMPLE, LocalAcceptor.HEAP_BYTES / 1600));

  private static final Hasher64 HASH = Hashing.xxh3_64();

  /**
   * The records of the input in {@code state}, quarantined ones too, and then these lines.
   *
   * @param operations where snapshots and changes of order fall among the lines
   */
  public record Contents(State state, List<Part> lines, PendingOperations operations) {
    public Contents(State state, List<Part> lines) {
      this(state, lines, PendingOperations.EMPTY);
    }

    boolean isReplaced() {
      return !operations.snapshots().isEmpty();
    }

    long lineCount() {
      return lines.stream().mapToLong(Part::lines).sum();
    }
  }

  /** So many of an input's records would be deleted. The description fits after "delete". */
  public record Loss(long deleted, long records, String description) {
    public boolean isOverHalf() {
      return linesToSpare() < 0;
    }

    /** Returns how many more upserts and deletes, of any keys, cannot make it over half. */
    long linesToSpare() {
      return records - 2 * deleted;
    }
  }

  /** Returns how many records the input has in a state, quarantined ones too. */
  public long recordsIn(State state) {
    return state.digest(SetNames.records(input)).rows()
        + state.digest(SetNames.quarantined(input)).rows();
  }

  /** Returns what is lost if {@code after} replaces {@code before}. */
  public Loss measure(Contents before, Contents after) {
    long records = recordsIn(before.state);
    long surelyDeleted = records - recordsIn(after.state) - after.lineCount();
    if (before.lines.isEmpty()
        && !before.isReplaced()
        && records > SAMPLED_KEYS
        && 2 * surelyDeleted > records) {
      return new Loss(
          surelyDeleted, records, text("at least %,d of the %,d records", surelyDeleted, records));
    }
    Sample old = sample(before, SAMPLED_KEYS);
    if (old.halvings > 0 && old.hashes.size() < FEWEST_SAMPLED_KEYS) {
      // Pending deletes have taken most of the sample.
      old = sample(before, LARGER_SAMPLE);
    }
    long sampled = old.hashes.size();
    Sample left = new Sample(old.hashes::contains);
    if (sampled > 0) {
      read(after, left);
    }
    long deleted = sampled - left.hashes.size();
    return new Loss(
        deleted << old.halvings, sampled << old.halvings, describe(deleted, sampled, old.halvings));
  }

  private static String describe(long deleted, long sampled, int halvings) {
    if (halvings > 0 && sampled > 0) {
      return text(
          "about %d%% of the roughly %,d records", 100 * deleted / sampled, sampled << halvings);
    }
    return sampled == 1 ? "the only record" : text("%,d of the %,d records", deleted, sampled);
  }

  private static String text(String format, long one, long other) {
    return String.format(Locale.ROOT, format, one, other);
  }

  private Sample sample(Contents contents, int limit) {
    Sample sample = new Sample(limit);
    read(contents, sample);
    return sample;
  }

  private void read(Contents contents, Sample sample) {
    if (!contents.isReplaced()) {
      readRecords(contents.state, sample);
    }
    if (!contents.lines.isEmpty()) {
      forEachKept(
          contents.state.segments(SetNames.order(input)),
          (row, in) -> {
            long hash = hashKey(row, Partitions.PREFIX, in);
            if (sample.takes(hash)) {
              sample.orderOf(hash).start(null, row, in.position());
            }
          });
    }
    for (int part = contents.operations.forgottenParts(); part < contents.lines.size(); part++) {
      readLines(contents, part, sample);
    }
  }

  private void readRecords(State state, Sample sample) {
    List<Segment> records = state.segments(SetNames.records(input));
    try {
      // A version whose job did not declare the input has its records, but no fingerprints.
      List<Segment> fingerprints = state.segments(SetNames.fingerprints(input));
      readKept(fingerprints.isEmpty() ? records : fingerprints, sample);
    } catch (DamagedFileException e) {
      // The records start with their keys too. They only cost more to read.
      readKept(records, sample);
    }
    readKept(state.segments(SetNames.quarantined(input)), sample);
  }

  private void readKept(List<Segment> segments, Sample sample) {
    forEachKept(segments, (row, in) -> sample.add(hashKey(row, Partitions.PREFIX, in)));
  }

  private void forEachKept(List<Segment> segments, BiConsumer<Cursor, RowReader> action) {
    RowReader in = new RowReader();
    try (SegmentReader reader = new SegmentReader(store.storage())) {
      ZSetCursor set = reader.set(segments);
      for (int partition = 0; partition < store.partitions(); partition++) {
        for (Cursor row = set.selectPartition(partition); row.next(); ) {
          action.accept(row, in);
        }
      }
    }
  }

  private void readLines(Contents contents, int part, Sample sample) {
    RowReader in = new RowReader();
    try (SegmentReader reader = new SegmentReader(store.storage())) {
      for (Cursor line = reader.cursor(contents.lines.get(part).index()); line.next(); ) {
        long hash = hashKey(line, PartLayout.HEADER, in);
        int keyEnd = in.position();
        PartLayout.Kind kind = PartLayout.kindOf(line.row(), keyEnd, line.length());
        boolean wins = kind != PartLayout.Kind.TOUCH && sample.takes(hash);
        if (wins && PartLayout.isStamped(keyEnd, line.length())) {
          KeyOrder order = sample.orderOf(hash);
          order.advanceTo(part, contents.operations.orderEvents());
          wins = order.take(line.row(), keyEnd, line.length()) == KeyOrder.Outcome.WINS;
        }
        if (!wins || part < contents.operations.supersededParts()) {
          continue;
        }
        if (kind == PartLayout.Kind.UPSERT) {
          sample.add(hash);
        } else {
          sample.remove(hash);
        }
      }
    }
  }

  /** Leaves {@code in} after the row's key. */
  private long hashKey(Cursor row, int keyStart, RowReader in) {
    key.skip(in.reset(row.row(), keyStart));
    return HASH.hashBytesToLong(row.row(), keyStart, in.position() - keyStart);
  }

  /** The hashes that begin with {@code halvings} zero bits: one in two to that power. */
  private static final class Sample {
    private final Set<Long> hashes = new HashSet<>();
    private final Map<Long, KeyOrder> orders = new HashMap<>();
    private final int limit;
    private final LongPredicate among;
    private int halvings;

    /** Takes all hashes at first, and half as many whenever it holds more than the limit. */
    Sample(int limit) {
      this.limit = limit;
      this.among = null;
    }

    /** Takes only these hashes. */
    Sample(LongPredicate among) {
      this.limit = Integer.MAX_VALUE;
      this.among = among;
    }

    void add(long hash) {
      if (takes(hash) && hashes.add(hash) && hashes.size() > limit) {
        halve();
      }
    }

    /** Returns the order of a key that it takes. */
    KeyOrder orderOf(long hash) {
      KeyOrder order = orders.computeIfAbsent(hash, any -> new KeyOrder());
      // Deleted keys have stamps too, and may be many more.
      if (among == null && orders.size() > MOST_ORDERS) {
        halve();
      }
      return order;
    }

    private void halve() {
      halvings++;
      hashes.removeIf(other -> !takes(other));
      orders.keySet().removeIf(other -> !takes(other));
    }

    void remove(long hash) {
      if (takes(hash)) {
        hashes.remove(hash);
      }
    }

    private boolean takes(long hash) {
      return among == null ? Long.numberOfLeadingZeros(hash) >= halvings : among.test(hash);
    }
  }
}
