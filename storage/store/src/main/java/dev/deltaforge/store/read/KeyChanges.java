package dev.deltaforge.store.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Table;
import dev.deltaforge.store.text.RowJson;
import dev.deltaforge.zset.Digest;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.SignedSegments;
import dev.deltaforge.zset.io.FileIO;
import java.io.IOException;
import java.io.Serializable;
import java.util.function.LongFunction;

/**
 * The keys of a table whose rows differ between two versions, in some consecutive partitions. Each
 * key is one upsert or one delete. Keys are told apart by their bytes, so 1.5 is not 1.50.
 *
 * @param shape the key, and the fields that the reader wants. A change of others is left out
 * @param from the version that the reader has, or 0 if it has no row
 * @param to the version that it wants, or 0 if it wants no row
 * @param target the table in version {@code to}
 * @param end the partition after the last
 */
public record KeyChanges(
    Table table,
    Shape.Struct shape,
    long from,
    long to,
    SignedSegments difference,
    SignedSegments target,
    int first,
    int end)
    implements Serializable {

  /** Takes the changes. A row starts with its partition, and is valid only during the call. */
  public interface Receiver<E extends Exception> {
    void upsert(byte[] row) throws E;

    /** Is given the row of a key that had none. */
    default void insert(byte[] row) throws E {
      upsert(row);
    }

    /** Is given a row that the key had. */
    void delete(byte[] row) throws E;
  }

  /** Returns all changes of a table, which has this layout in both versions. */
  public static KeyChanges of(Store store, Table table, Shape.Struct shape, long from, long to) {
    // The old and the new row of a table without a key lie in different partitions.
    long base = table.keyFields() == 0 && to != 0 && table.digest().rows() > 0 ? 0 : from;
    SignedSegments target =
        to == 0 ? SignedSegments.EMPTY : store.kept().peekTable(to, table.name());
    SignedSegments difference =
        base == 0
            ? target
            : store
                .kept()
                .deltas(base, to, table.name())
                .orElseGet(() -> target.minus(store.kept().peekTable(base, table.name())));
    return new KeyChanges(table, shape, base, to, difference, target, 0, store.partitions());
  }

  /** Returns the changes in fewer partitions. */
  public KeyChanges within(int firstPartition, int endPartition) {
    return new KeyChanges(
        table,
        shape,
        from,
        to,
        difference.within(firstPartition, endPartition - 1),
        target.within(firstPartition, endPartition - 1),
        firstPartition,
        endPartition);
  }

  /** Returns how many bytes the changes take in the store. */
  public long bytes() {
    return Segment.bytesOf(difference.all());
  }

  /**
   * Gives each change to the receiver, and returns a digest for {@link #audit}. Throws {@code
   * BAD_USAGE} at a key with several rows.
   *
   * @param tables gives the segments that the table has now in a version. It is asked when a read
   *     fails
   * @param wasUnique whether each key is known to have one row in {@code from}, which saves lookups
   */
  public <E extends Exception> Digest read(
      FileIO files, LongFunction<SignedSegments> tables, boolean wasUnique, Receiver<E> receiver)
      throws IOException, E {
    try (SegmentReader reader = new SegmentReader(files)) {
      return new KeyChangeScan<>(this, wasUnique, targetRows(reader, tables), receiver)
          .scan(changedRows(reader, tables));
    }
  }

  Shape.Struct keyShape() {
    return shape.first(table.keyFields());
  }

  ResumingCursor targetRows(SegmentReader reader, LongFunction<SignedSegments> tables) {
    return new ResumingCursor(reader, target, () -> tableIn(to, tables));
  }

  ResumingCursor changedRows(SegmentReader reader, LongFunction<SignedSegments> tables) {
    return new ResumingCursor(
        reader, difference, () -> tableIn(to, tables).minus(tableIn(from, tables)));
  }

  private SignedSegments tableIn(long version, LongFunction<SignedSegments> tables) {
    return version == 0 ? SignedSegments.EMPTY : tables.apply(version).within(first, end - 1);
  }

  /** Says that so many rows have the key of {@code row}. */
  DeltaForgeException notUnique(long rows, byte[] row) {
    String key = new String(RowJson.render(keyShape(), row), UTF_8);
    return notUnique("%d rows have the key %.300s".formatted(rows, key));
  }

  DeltaForgeException notUnique(String finding) {
    return new DeltaForgeException(
        ErrorCode.BAD_USAGE,
        """
        The key of table '%s' is not unique: in version %d, %s. So the table cannot be kept by key. \
        Give it a longer key in the job, or read its changes as rows that went and came."""
            .formatted(table.name(), to, finding));
  }

  /**
   * Fails unless the digests that were read in all partitions lead from one version to the other.
   */
  public void audit(Store store, Digest read) {
    if (!digestIn(store, from).plus(read).equals(digestIn(store, to))) {
      throw ChangeWriter.auditFailed(table);
    }
  }

  private Digest digestIn(Store store, long version) {
    return version == 0 ? Digest.EMPTY : store.version(version).table(table.name()).digest();
  }
}
