package dev.deltaforge.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.connect.sink.Sink;
import dev.deltaforge.connect.sink.SinkRow;
import dev.deltaforge.connect.sink.SinkTable;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.log.SavedJson;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentCursor;
import dev.deltaforge.zset.SegmentReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.roaringbitmap.RoaringBitmap;

/** Writes the new rows of some keys, and finds the positions of their old rows. */
final class ChangeWriter implements Sink.Writer, AutoCloseable {
  private static final int BATCH_BYTES = 1 << 20;

  /** Where each read is a request, a batch of keys is looked up in so many parts at once. */
  private static final int REMOTE_SLICES = 32;

  private final SinkTable table;
  private final Shape.Struct keyShape;
  private final String basis;
  private final Storage storage;
  private final RowFileWriter rows;
  private final Map<String, Segment> indexes = new LinkedHashMap<>();
  private final Map<String, RoaringBitmap> deleted = new HashMap<>();
  private final List<byte[]> keys = new ArrayList<>();
  private final RowReader in = new RowReader();
  private long keyBytes;

  ChangeWriter(Draft draft, SinkTable table, List<DataFile> earlier) {
    this.table = table;
    keyShape = table.shape().first(table.keyFields());
    basis = Decision.basisOf(draft.current());
    storage = draft.io().storage();
    rows = new RowFileWriter(draft, table.shape());
    earlier.stream()
        .sorted(Comparator.comparing(DataFile::dataSequenceNumber).reversed())
        .map(RowFile::of)
        .forEach(file -> indexes.put(file.name(), file.index()));
  }

  @Override
  public void upsert(SinkRow row) throws IOException {
    delete(row);
    rows.add(row.encoded(), endOf(table.shape(), row));
  }

  @Override
  public void delete(SinkRow row) {
    if (!indexes.isEmpty()) {
      int length = endOf(keyShape, row);
      keys.add(Arrays.copyOf(row.encoded(), length));
      keyBytes += length;
      if (keyBytes >= BATCH_BYTES) {
        findKeys();
      }
    }
  }

  @Override
  public String finish() throws IOException {
    findKeys();
    Map<String, byte[]> packed = new HashMap<>();
    deleted.forEach((file, positions) -> packed.put(file, Change.pack(positions)));
    return new String(SavedJson.write(new Change(basis, rows.finish(), packed)), UTF_8);
  }

  @Override
  public void close() {
    rows.close();
  }

  private int endOf(Shape.Struct fields, SinkRow row) {
    fields.skip(in.reset(row.encoded(), Partitions.PREFIX));
    return in.position();
  }

  private void findKeys() {
    int size = storage instanceof LocalStorage ? keys.size() : 1 + keys.size() / REMOTE_SLICES;
    List<List<byte[]>> slices = new ArrayList<>();
    for (int first = 0; first < keys.size(); first += size) {
      slices.add(keys.subList(first, Math.min(first + size, keys.size())));
    }
    for (Map<String, RoaringBitmap> found : storage.each(slices, this::find)) {
      found.forEach(
          (file, positions) ->
              deleted.computeIfAbsent(file, it -> new RoaringBitmap()).or(positions));
    }
    keys.clear();
    keyBytes = 0;
  }

  /**
   * Finds each key in the newest file that has it, where its row may be deleted already. Any row in
   * an older file surely is.
   */
  private Map<String, RoaringBitmap> find(List<byte[]> ascending) {
    Map<String, RoaringBitmap> found = new HashMap<>();
    int first = Partitions.of(ascending.get(0));
    int last = Partitions.of(ascending.get(ascending.size() - 1));
    var done = new BitSet();
    indexes.forEach(
        (file, index) -> {
          if (index.overlaps(first, last)) {
            found.put(file, find(ascending, done, index));
          }
        });
    found.values().removeIf(RoaringBitmap::isEmpty);
    return found;
  }

  private RoaringBitmap find(List<byte[]> ascending, BitSet done, Segment index) {
    var positions = new RoaringBitmap();
    try (var reader = new SegmentReader(storage)) {
      SegmentCursor cursor = reader.probe(index);
      for (int i = done.nextClearBit(0); i < ascending.size(); i = done.nextClearBit(i + 1)) {
        byte[] key = ascending.get(i);
        int partition = Partitions.of(key);
        int common = index.overlaps(partition, partition) ? cursor.seek(key, key.length) : 0;
        if (common < 0) {
          break;
        } else if (common == key.length) {
          positions.add(RowFile.positionOf(cursor));
          done.set(i);
        }
      }
    } catch (DamagedFileException e) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          "The file %s/%s is missing or damaged. The store is sound: load the table again with `sink sync --reload`."
              .formatted(storage.location(), index.file()));
    }
    return positions;
  }
}
