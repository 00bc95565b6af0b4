package dev.deltaforge.store.read;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Scales;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.store.read.KeyChanges.Receiver;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.SignedSegments;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/**
 * Takes changes in which 1.5 and 1.50 are two keys, and passes on changes in which they are one.
 * The two may lie in any partitions, so keys are gathered, and their other spellings are sought for
 * many at once. An upsert is passed on at once, and a delete when that is done.
 */
final class DecimalKeys implements Receiver<IOException> {
  private static final long MOST_BYTES = 8 << 20;
  private static final int BYTES_OF_AN_ENTRY = 128;
  private static final int ROWS_READ_IN_A_SEEK = 8;

  private final KeyChanges changes;
  private final Shape.Struct keyShape;
  private final ResumingCursor target;
  private final ResumingCursor changed;
  private final Receiver<IOException> receiver;
  private final RowReader in = new RowReader();
  private final RowWriter copy = new RowWriter();

  /** By their keys without partition and scales. */
  private final SortedMap<byte[], Change> gathered = new TreeMap<>(Arrays::compareUnsigned);

  /**
   * The scales of all the target's keys, or null until there are many changes. Most tables spell
   * all numbers of a kind alike, and then no more keys need be sought.
   */
  private Map<Kind, Set<Integer>> scales;

  private long gatheredBytes;

  private record Kind(int field, int naturalScale) {
    static Kind of(Scales.Found decimal) {
      return new Kind(decimal.field(), Scales.drop(decimal.value()).scale());
    }
  }

  private static final class Change {
    byte[] key;
    boolean isUpsert;
    long rows;

    /** The key of one of the rows, as the target spells it. */
    byte[] found;
  }

  DecimalKeys(
      KeyChanges changes,
      SegmentReader reader,
      LongFunction<SignedSegments> tables,
      Receiver<IOException> receiver) {
    this.changes = changes;
    this.receiver = receiver;
    keyShape = changes.keyShape();
    target = changes.targetRows(reader, tables);
    changed = changes.changedRows(reader, tables);
  }

  @Override
  public void upsert(byte[] row) throws IOException {
    receiver.upsert(row);
    if (mayHaveOtherSpellings(row)) {
      gather(row).isUpsert = true;
    }
  }

  @Override
  public void delete(byte[] row) throws IOException {
    if (mayHaveOtherSpellings(row)) {
      gather(row);
    } else {
      receiver.delete(row);
    }
  }

  /** Passes on what is left, or throws at a key with several rows. */
  void flush() throws IOException {
    if (gathered.isEmpty()) {
      return;
    }
    countRows();
    for (Change change : gathered.values()) {
      if (change.rows > 1) {
        throw changes.notUnique(change.rows, change.key);
      } else if (change.rows == 0) {
        receiver.delete(change.key);
      } else if (!change.isUpsert && !isNew(change.found)) {
        target.select(change.found, change.found.length).next();
        new Projection(changes.table().shape(), changes.shape()).copy(target.row(), copy);
        receiver.upsert(copy.bytes());
      }
    }
    gathered.clear();
    gatheredBytes = 0;
  }

  private Change gather(byte[] row) throws IOException {
    if (gatheredBytes >= MOST_BYTES) {
      flush();
      learnScales();
    }
    Change change = gathered.computeIfAbsent(withoutScales(row), key -> new Change());
    change.key = keyOf(row);
    gatheredBytes += BYTES_OF_AN_ENTRY + 4L * change.key.length;
    return change;
  }

  private void learnScales() {
    if (scales == null) {
      scales = new HashMap<>();
      inAllPartitions(
          List.of(new byte[Partitions.PREFIX]),
          row -> {
            for (Scales.Found it : decimalsIn(row)) {
              scales.computeIfAbsent(Kind.of(it), kind -> new HashSet<>()).add(it.value().scale());
            }
          });
    }
  }

  private boolean mayHaveOtherSpellings(byte[] row) {
    return scales == null
        || !decimalsIn(row).stream()
            .allMatch(
                it ->
                    Set.of(it.value().scale())
                        .containsAll(scales.getOrDefault(Kind.of(it), Set.of())));
  }

  private void countRows() {
    List<byte[]> prefixes = new ArrayList<>();
    Set<byte[]> sorted = new TreeSet<>(Arrays::compareUnsigned);
    gathered.forEach((key, change) -> sorted.add(prefixOf(key, change)));
    for (byte[] prefix : sorted) {
      byte[] last = prefixes.isEmpty() ? null : prefixes.get(prefixes.size() - 1);
      if (last == null || Arrays.mismatch(last, prefix) < last.length) {
        prefixes.add(prefix);
      }
    }
    if (staysInItsPartition()) {
      prefixes.forEach(prefix -> under(prefix, this::count));
    } else {
      long seeks = (long) prefixes.size() * changes.end();
      boolean areFew = seeks * ROWS_READ_IN_A_SEEK < changes.table().digest().rows();
      inAllPartitions(areFew ? prefixes : List.of(new byte[Partitions.PREFIX]), this::count);
    }
  }

  private void count(byte[] row) {
    Change change = gathered.get(withoutScales(row));
    if (change != null) {
      change.rows += TableFiles.occurrences(changes.table(), target);
      change.found = keyOf(row);
    }
  }

  private boolean staysInItsPartition() {
    return !Scales.occurIn(keyShape.fields().get(0).shape());
  }

  /** Returns a partition, and the bytes with which every spelling of the key starts. */
  private byte[] prefixOf(byte[] key, Change change) {
    in.reset(key, 0);
    int end = 0;
    for (Shape.Field field : keyShape.fields()) {
      field.shape().skip(in);
      if (Scales.occurIn(field.shape())) {
        // Only a decimal's last byte tells whether a scale follows.
        end = Scales.isOneDecimal(field.shape()) ? in.position() - 1 : end;
        break;
      }
      end = in.position();
    }
    byte[] prefix = new byte[Partitions.PREFIX + end];
    Partitions.set(prefix, staysInItsPartition() ? Partitions.of(change.key) : 0);
    System.arraycopy(key, 0, prefix, Partitions.PREFIX, end);
    return prefix;
  }

  private void inAllPartitions(List<byte[]> prefixes, Consumer<byte[]> action) {
    for (int partition = changes.first(); partition < changes.end(); partition++) {
      for (byte[] prefix : prefixes) {
        Partitions.set(prefix, partition);
        under(prefix, action);
      }
    }
  }

  private void under(byte[] prefix, Consumer<byte[]> action) {
    for (target.select(prefix, prefix.length); target.next(); ) {
      action.accept(target.row());
    }
  }

  /** A spelling that is new has an upsert of its own. */
  private boolean isNew(byte[] key) {
    long gained = 0;
    for (changed.select(key, key.length); changed.next(); ) {
      gained += changed.weight();
    }
    return gained > 0;
  }

  private List<Scales.Found> decimalsIn(byte[] row) {
    return Scales.decimalsIn(keyShape, in.reset(row, Partitions.PREFIX));
  }

  private byte[] keyOf(byte[] row) {
    keyShape.skip(in.reset(row, Partitions.PREFIX));
    return Arrays.copyOf(row, in.position());
  }

  private byte[] withoutScales(byte[] row) {
    Scales.copyWithout(keyShape, in.reset(row, Partitions.PREFIX), copy.truncate(0));
    return copy.toArray();
  }
}
