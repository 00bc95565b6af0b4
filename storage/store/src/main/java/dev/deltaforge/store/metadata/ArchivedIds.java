package dev.deltaforge.store.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DiskFullException;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.log.SavedJson;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.MergingCursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentFile;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.SegmentWriter;
import dev.deltaforge.zset.SegmentWriter.Layout;
import dev.deltaforge.zset.ZSetCursor;
import dev.deltaforge.zset.io.FileIO;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The receipts and the refusals of all entries of the batch log before {@code slot}, as two Z-sets
 * that are sorted by batch id. Each segment is {@value #GROWTH} times the size of the next, so a
 * hundred million ids make at most seven.
 *
 * @param segments those of the receipts
 * @param refusals those of the refusals
 * @param numbered those of a third Z-set, of each batch's number and id. It lacks the batches that
 *     were archived before format 6. In format 7, the row of a quarantine or a release ends with
 *     its keys
 */
public record ArchivedIds(
    long slot, List<Segment> segments, List<Segment> refusals, List<Segment> numbered) {
  static final ArchivedIds NONE = new ArchivedIds(0, List.of(), List.of(), List.of());

  private static final int GROWTH = 8;

  public ArchivedIds {
    // Formats before 6 archived none.
    refusals = Objects.requireNonNullElse(refusals, List.of());
    numbered = Objects.requireNonNullElse(numbered, List.of());
  }

  /** Writes the archive that also has {@code entries}, which are those before {@code nextSlot}. */
  public ArchivedIds plus(Collection<BatchEntry> entries, long nextSlot, Storage files) {

    List<byte[]> accepted =
        entries.stream()
            .flatMap(entry -> entry.receipts().stream())
            .map(ArchivedIds::rowOf)
            .toList();
    List<byte[]> refused =
        entries.stream()
            .flatMap(entry -> entry.refused().stream())
            .map(ArchivedIds::rowOf)
            .toList();
    List<byte[]> byNumber =
        entries.stream()
            .flatMap(entry -> entry.receipts().stream())
            .map(ArchivedIds::numberedRowOf)
            .toList();
    // These two are compacted in step, so they can share their files.
    List<List<Segment>> both =
        accepted.isEmpty()
            ? List.of(segments, numbered)
            : inNewFile(
                files,
                nextSlot,
                file ->
                    List.of(
                        plus(segments, accepted, file, files),
                        plus(numbered, byNumber, file, files)));
    return new ArchivedIds(
        nextSlot,
        both.get(0),
        refused.isEmpty()
            ? refusals
            : inNewFile(files, nextSlot, file -> plus(refusals, refused, file, files)),
        both.get(1));
  }

  /** Returns the segments of all its Z-sets. */
  public List<Segment> allSegments() {
    return Stream.of(segments, refusals, numbered).flatMap(List::stream).toList();
  }

  /** Adds rows to a Z-set, and compacts its smallest segments with them. */
  static List<Segment> plus(
      List<Segment> segments, List<byte[]> rows, SegmentFile file, FileIO files) {
    return plus(
        segments,
        rows,
        file,
        files,
        (merge, writer) -> {
          while (merge.next()) {
            writer.add(merge);
          }
        });
  }

  /** As the other {@code plus}, but {@code copy} chooses which of the merged rows stay. */
  static List<Segment> plus(
      List<Segment> segments,
      List<byte[]> rows,
      SegmentFile file,
      FileIO files,
      BiConsumer<Cursor, SegmentWriter> copy) {
    int spared = segments.size();
    for (long size = rows.size();
        spared > 0 && segments.get(spared - 1).entries() < GROWTH * size; ) {
      size += segments.get(--spared).entries();
    }
    List<Segment> next = new ArrayList<>(segments.subList(0, spared));
    try (SegmentReader reader = new SegmentReader(files)) {
      List<Cursor> sources = new ArrayList<>(List.of(new Rows(rows)));
      segments.subList(spared, segments.size()).forEach(old -> sources.add(reader.cursor(old)));
      SegmentWriter writer = file.segment(Layout.PROBED);
      copy.accept(MergingCursor.of(sources), writer);
      writer.finish().ifPresent(next::add);
    }
    return next;
  }

  private static <T> T inNewFile(Storage files, long nextSlot, Function<SegmentFile, T> write) {
    String path = Folders.IDS + "/" + Folders.uniqueName(nextSlot);
    try (SegmentFile file = new SegmentFile(files, path)) {
      T written = write.apply(file);
      file.finish();
      return written;
    } catch (DiskFullException e) {
      // Nothing names it yet, and it holds all the room that was left.
      files.delete(List.of(path));
      throw e;
    }
  }

  Lookup lookup(SegmentReader reader) {
    return new Lookup(reader.set(segments), reader.set(refusals));
  }

  /** Looks ids up through cursors over the segments. For one thread. */
  record Lookup(ZSetCursor accepted, ZSetCursor refused) {
    Optional<Receipt> receipt(String id) {
      RowWriter key = keyOf(id);
      return accepted.select(key.bytes(), key.length()).next()
          ? Optional.of(receiptIn(accepted, new RowReader()))
          : Optional.empty();
    }

    List<Refusal> refusals(String id) {
      RowWriter key = keyOf(id);
      List<Refusal> found = new ArrayList<>();
      for (Cursor rows = refused.select(key.bytes(), key.length()); rows.next(); ) {
        found.add(refusalIn(rows));
      }
      return found;
    }
  }

  /**
   * Returns the receipts numbered above {@code after}, up to and with {@code upTo}, in no order.
   * Each segment holds consecutive numbers, so only those that overlap the range are read.
   */
  public List<Receipt> between(long after, long upTo, FileIO files) {
    List<Receipt> found = new ArrayList<>();
    RowReader in = new RowReader();
    long before = 0;
    try (SegmentReader reader = new SegmentReader(files)) {
      for (Segment segment : segments) {
        if (before < upTo && after < before + segment.entries()) {
          for (Cursor rows = reader.cursor(segment); rows.next(); ) {
            Receipt receipt = receiptIn(rows, in);
            if (after < receipt.number() && receipt.number() <= upTo) {
              found.add(receipt);
            }
          }
        }
        before += segment.entries();
      }
    }
    return found;
  }

  /** As {@link #between}, for the ids alone and in order. It reads little but the range. */
  public List<String> idsBetween(long after, long upTo, FileIO files) {
    List<String> ids = new ArrayList<>();
    RowReader in = new RowReader();
    try (SegmentReader reader = new SegmentReader(files)) {
      ZSetCursor all = reader.set(numbered);
      // A key without its last byte selects 256 numbers.
      for (long next = after + 1; next <= upTo; next = (next | 0xff) + 1) {
        RowWriter key = keyOf(next);
        for (Cursor rows = all.select(key.bytes(), key.length() - 1); rows.next(); ) {
          long number = in.reset(rows.row(), Partitions.PREFIX).readFixed(Long.BYTES);
          if (after < number && number <= upTo) {
            ids.add(in.readString());
          }
        }
      }
    }
    if (ids.size() != upTo - after) {
      throw new DamagedFileException(Folders.IDS, "it lacks a batch after number " + after);
    }
    return ids;
  }

  /** Returns the refusals of all ids. */
  public List<Refusal> allRefusals(FileIO files) {
    List<Refusal> found = new ArrayList<>();
    try (SegmentReader reader = new SegmentReader(files)) {
      for (Segment segment : refusals) {
        for (Cursor rows = reader.cursor(segment); rows.next(); ) {
          found.add(refusalIn(rows));
        }
      }
    }
    return found;
  }

  /** Reads every id, and throws if a file is damaged. */
  public void check(FileIO files) {
    try (SegmentReader reader = new SegmentReader(files)) {
      for (Segment segment : allSegments()) {
        for (Cursor rows = reader.cursor(segment); rows.next(); ) {
          // Each block is checked as it is read.
        }
      }
    }
  }

  private static Receipt receiptIn(Cursor rows, RowReader in) {
    in.reset(rows.row(), Partitions.PREFIX);
    return new Receipt(
        in.readString(), in.readLong(), in.readString(), in.readString(), in.readString());
  }

  private static Refusal refusalIn(Cursor rows) {
    RowReader in = new RowReader().reset(rows.row(), Partitions.PREFIX);
    in.readString();
    return SavedJson.read(in.readString().getBytes(UTF_8), Refusal.class);
  }

  private static RowWriter keyOf(String id) {
    RowWriter key = new RowWriter();
    key.writeFixed(0, Partitions.PREFIX);
    key.writeString(id);
    return key;
  }

  private static RowWriter keyOf(long number) {
    RowWriter key = new RowWriter();
    key.writeFixed(0, Partitions.PREFIX);
    key.writeFixed(number, Long.BYTES);
    return key;
  }

  private static byte[] numberedRowOf(Receipt receipt) {
    RowWriter row = keyOf(receipt.number());
    row.writeString(receipt.id());

    return row.toArray();
  }

  private static byte[] rowOf(Receipt receipt) {
    RowWriter row = keyOf(receipt.id());
    row.writeLong(receipt.number());
    row.writeString(receipt.input());
    row.writeString(receipt.content());
    row.writeString(receipt.upload());
    return row.toArray();
  }

  private static byte[] rowOf(Refusal refusal) {
    RowWriter row = keyOf(refusal.id());
    row.writeString(new String(SavedJson.write(refusal), UTF_8));
    return row.toArray();
  }

  /** Walks rows in order. */
  private static final class Rows extends Cursor {
    private final Iterator<byte[]> rows;

    Rows(List<byte[]> unsorted) {
      rows = unsorted.stream().sorted(Arrays::compareUnsigned).iterator();
      weight = 1;
    }

    @Override
    public boolean next() {
      if (!rows.hasNext()) {
        return false;
      }
      byte[] next = rows.next();
      shared = common(row, 0, length, next, 0, next.length);
      extend(0, next, 0, next.length);
      return true;
    }
  }
}
