package dev.deltaforge.formats.export;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.engine.batch.Stamp;
import dev.deltaforge.engine.batch.StandIn;
import dev.deltaforge.engine.input.InputScan;
import dev.deltaforge.engine.input.QuarantineNote;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.errors.Damage;
import dev.deltaforge.formats.export.ReadableSet.Row;
import dev.deltaforge.store.RequiredFiles;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.model.PendingRollback;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.text.FieldText;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.SegmentReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Writes the lines that make an input of a restored store what it is in a damaged one: the current
 * and the quarantined records with their order values, and the deletes. For one thread.
 *
 * <p>Where rows of the records are damaged, the fingerprints tell which records are current, since
 * they lie in other files. Such a record is then taken from wherever its fingerprint is found.
 */
public final class ReadableRecords implements AutoCloseable {
  private final Store old;
  private final Store restored;
  private final ReadableLines out;
  private final Input<?> input;
  private final Consumer<byte[]> lost;
  private final List<Withheld> toQuarantine = new ArrayList<>();
  private final Kept records;
  private final Kept quarantined;
  private final ReadableSet stamps;
  private final ReadableSet fingerprints;
  private final boolean hasFingerprints;
  private final List<Batch> restoredPending;
  private final Kept restoredRecords;
  private final Kept restoredQuarantined;
  private final ReadableSet restoredStamps;

  /** The restored store's pending order values that are greater than the old store's. */
  private final Map<byte[], Stamp> laterPending = new TreeMap<>(Arrays::compareUnsigned);

  private final RowReader in = new RowReader();

  /** A quarantined record, by the fields of its key. It has no line if it is lost. */
  public record Withheld(List<String> key, String reason, boolean isLost) {}

  /** A set of records, with the way to read their bodies. */
  private static final class Kept {
    private final ReadableSet rows;
    private final InputScan scan;
    private InputScan.Reader reader;
    private int partition = -1;

    Kept(ReadableSet rows, InputScan scan) {
      this.rows = rows;
      this.scan = scan;
    }

    Optional<byte[]> read(Row row) {
      if (Partitions.of(row.row()) != partition) {
        partition = Partitions.of(row.row());
        reader = scan.within(partition, partition).open(rows.files());
      }
      Optional<byte[]> record = Damage.unlessDamaged(() -> reader.asTableRow(reader.recordOf(row)));
      if (record.isEmpty()) {
        // A reader that failed stands nowhere.
        partition = -1;
      }
      return record;
    }
  }

  /**
   * Prepares to write a state of the store that {@code out} reads.
   *
   * @param lost takes each routed key whose record only its producer knows
   */
  public ReadableRecords(ReadableLines out, State state, Store restored, Consumer<byte[]> lost) {
    this.out = out;
    this.restored = restored;
    this.lost = lost;

    old = out.store();
    input = out.input();
    String name = input.name();
    records = current(old, state);
    quarantined = quarantined(old, state);
    stamps = new ReadableSet(old, state, SetNames.order(name));
    fingerprints = new ReadableSet(old, state, SetNames.fingerprints(name));
    hasFingerprints =
        state.digest(SetNames.fingerprints(name)).rows()
            == state.digest(SetNames.records(name)).rows();
    RequiredFiles required = restored.requiredFiles();
    PendingRollback pending = PendingRollback.of(required.pending());
    State base = restored.state(pending.toVersion().orElse(required.head()));
    restoredPending =
        Batch.byInput(pending.later()).stream().filter(it -> it.input().equals(name)).toList();
    restoredRecords = current(restored, base);
    restoredQuarantined = quarantined(restored, base);
    restoredStamps = new ReadableSet(restored, base, SetNames.order(name));
  }

  private Kept current(Store store, State state) {
    return new Kept(
        new ReadableSet(store, state, SetNames.records(input.name())),
        InputScan.ofCurrent(old, state, out.job(), input));
  }

  private Kept quarantined(Store store, State state) {
    return new Kept(
        new ReadableSet(store, state, SetNames.quarantined(input.name())),
        InputScan.ofQuarantined(old, state, out.job(), input));
  }

  /** Returns the partitions of which not all rows can be read. */
  public List<Integer> damagedPartitions() {
    return partitions(it -> !records.rows.isSound(it) || isInDoubt(it));
  }

  /**
   * Returns those in which changes may be lost whose keys nobody knows. Without any, the lines are
   * a snapshot. Otherwise they are changes, so that the restored store keeps what it has of those.
   */
  public List<Integer> doubtfulPartitions() {
    return partitions(this::isInDoubt);
  }

  /** Returns whether the restored store may quarantine a record, which no line would release. */
  public boolean needsRelease() {
    return restoredQuarantined.rows.hasSegments()
        || restoredPending.stream().anyMatch(it -> it.kind() == Batch.Kind.QUARANTINE);
  }

  /**
   * Writes the lines, and returns what must be quarantined after them. Only a key that the restored
   * store has pending may get a second delete.
   */
  public List<Withheld> write() {
    boolean isSnapshot = doubtfulPartitions().isEmpty();
    if (!isSnapshot) {
      forEachPendingLine(
          (key, stamp) -> {
            if (stampIn(stamps, key).isOlderThan(stamp)) {
              laterPending.merge(key, stamp, ReadableRecords::greater);
            }
          });
    }
    List<ReadableSet> done = new ArrayList<>();
    Consumer<byte[]> once =
        key -> {
          if (done.stream().noneMatch(it -> it.lists(key))) {
            write(key, isSnapshot);
          }
        };
    List<ReadableSet> sets =
        new ArrayList<>(
            List.of(
                records.rows,
                quarantined.rows,
                stamps,
                restoredRecords.rows,
                restoredQuarantined.rows));
    if (hasFingerprints && !damagedPartitions().isEmpty()) {
      sets.add(fingerprints);
    }
    for (ReadableSet set : sets) {
      byte[][] last = {null};
      set.forEach(
          row -> {
            byte[] key = keyOf(row, Partitions.PREFIX);
            if (!Arrays.equals(key, last[0])) {
              once.accept(key);
            }
            last[0] = key;
          });
      done.add(set);
    }
    forEachPendingLine((key, stamp) -> once.accept(key));
    return toQuarantine;
  }

  private void write(byte[] key, boolean isSnapshot) {
    int partition = Partitions.of(key);
    boolean usesFingerprints = !records.rows.isSound(partition) && knowsRecords(partition);
    Optional<Row> current = (usesFingerprints ? fingerprints : records.rows).rowOf(key);
    Optional<Row> withheld = current.isPresent() ? Optional.empty() : withheld(key);
    Stamp own = stampIn(stamps, key);
    Stamp rival =
        isSnapshot
            ? Stamp.NONE
            : greater(stampIn(restoredStamps, key), laterPending.getOrDefault(key, Stamp.NONE));
    // Only a snapshot can lower a value, as a rollback did. A line without one wins all the same.
    boolean isLost = own.isOlderThan(rival);
    Stamp stamp = isLost ? Stamp.NONE : own;
    if (current.isPresent() || withheld.isPresent()) {
      Row kept = current.or(() -> withheld).get();
      Optional<byte[]> record =
          recordLike(kept, key).filter(it -> !out.valueOf(it, stamp).isOlderThan(rival));
      record.ifPresent(
          it -> out.writeRecord(it, stamp, StandIn.forNoiseIn(own, kept.row(), key.length)));
      isLost |= record.isEmpty();
      withheld.ifPresent(
          it ->
              toQuarantine.add(
                  new Withheld(
                      FieldText.wordsOf(input.keyShape(), key),
                      QuarantineNote.of(it).reason(),
                      record.isEmpty())));
    } else if (knowsRecords(partition) || !records.rows.tracesOf(key).isEmpty()) {
      out.writeDelete(key, stamp);
      // Beside damaged quarantines, it may only have been quarantined.
      isLost |= !quarantined.rows.isSound(partition);
    }
    if (isLost) {
      lost.accept(key);
    }
  }

  /** A damaged segment may hold a quarantine that the backup has too. */
  private Optional<Row> withheld(byte[] key) {
    boolean isUnknown =
        !quarantined.rows.isSound(Partitions.of(key)) && quarantined.rows.tracesOf(key).isEmpty();
    return (isUnknown ? restoredQuarantined : quarantined).rows.rowOf(key);
  }

  /** Returns, as a table's row, any readable record with the key and the fingerprint of a row. */
  private Optional<byte[]> recordLike(Row wanted, byte[] key) {
    int end = key.length + PartLayout.FINGERPRINT;
    for (Kept set : List.of(records, quarantined, restoredRecords, restoredQuarantined)) {
      for (Row row : set.rows.allTracesOf(key)) {
        Optional<byte[]> record =
            Arrays.equals(row.row(), key.length, end, wanted.row(), key.length, end)
                ? set.read(row)
                : Optional.empty();
        if (record.isPresent()) {
          return record;
        }
      }
    }
    return Optional.empty();
  }

  private static Stamp greater(Stamp one, Stamp later) {
    return !later.hasValue() || later.isOlderThan(one) ? one : later;
  }

  private static Stamp stampIn(ReadableSet set, byte[] key) {
    return set.rowOf(key)
        .map(it -> Stamp.read(it.row(), key.length, it.length()))
        .orElse(Stamp.NONE);
  }

  /** Goes through each part in the order of its keys, in which lookups are cheap. */
  private void forEachPendingLine(BiConsumer<byte[], Stamp> action) {
    try (SegmentReader files = new SegmentReader(restored.storage())) {
      for (Part part : restoredPending.stream().flatMap(it -> it.parts().stream()).toList()) {
        Map<byte[], Stamp> lines = new TreeMap<>(Arrays::compareUnsigned);
        for (Cursor line = files.cursor(part.index()); line.next(); ) {
          byte[] key = keyOf(line, PartLayout.HEADER);
          lines.merge(
              key,
              PartLayout.stampOf(line.row(), in.position(), line.length()),
              ReadableRecords::greater);
        }
        lines.forEach(action);
      }
    }
  }

  /** Returns the key as the old store routes it, and leaves {@link #in} at its end. */
  private byte[] keyOf(Cursor row, int start) {
    input.keyShape().skip(in.reset(row.row(), start));
    byte[] key = Arrays.copyOfRange(row.row(), start - Partitions.PREFIX, in.position());
    Partitions.route(key, key.length, old.partitions());
    return key;
  }

  private boolean knowsRecords(int partition) {
    return records.rows.isSound(partition) || (hasFingerprints && fingerprints.isSound(partition));
  }

  private boolean isInDoubt(int partition) {
    return !knowsRecords(partition)
        || !quarantined.rows.isSound(partition)
        || !stamps.isSound(partition);
  }

  private List<Integer> partitions(IntPredicate wanted) {
    return IntStream.range(0, old.partitions()).filter(wanted).boxed().toList();
  }

  @Override
  public void close() {
    List.of(
            records.rows,
            quarantined.rows,
            stamps,
            fingerprints,
            restoredRecords.rows,
            restoredQuarantined.rows,
            restoredStamps)
        .forEach(ReadableSet::close);
  }
}
