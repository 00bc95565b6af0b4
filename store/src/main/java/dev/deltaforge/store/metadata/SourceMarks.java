package dev.deltaforge.store.metadata;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.model.SourcePosition;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.MergingCursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentFile;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.SegmentWriter;
import dev.deltaforge.zset.ZSetCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The part of a source's position that is too large for a log entry, such as the files taken: a map
 * of texts, as a Z-set that grows like {@link ArchivedIds}. For one thread.
 *
 * <p>A row is a key, a step and the key's value from that step on, or an empty text for none. No
 * row is ever removed, so the newest segments can give the marks of any earlier step.
 */
public final class SourceMarks implements AutoCloseable {
  private static final String PREFIX = "marks.";

  private final Storage storage;
  private final List<Segment> segments;
  private final SegmentReader reader;
  private final ZSetCursor lookups;
  private final RowReader in = new RowReader();

  public SourceMarks(Storage storage, List<Segment> segments) {
    this.storage = storage;
    this.segments = segments;
    reader = new SegmentReader(storage);
    lookups = reader.set(segments);
  }

  /** Returns the files that neither this confirmed entry nor any later one can name. */
  public static List<String> garbage(Storage storage, BatchEntry entry) {
    List<String> dead = new ArrayList<>();
    for (String name :
        entry.positions().isEmpty() ? List.<String>of() : storage.list(Folders.IDS)) {
      String[] parts = name.split("\\.", 3);
      SourcePosition position =
          name.startsWith(PREFIX) && parts.length == 3 ? entry.positions().get(parts[1]) : null;
      if (position != null && Folders.numberIn(parts[2]) <= position.point().step()) {
        dead.add(Folders.IDS + "/" + name);
      }
    }
    dead.removeAll(entry.filesOfMarks());
    return dead;
  }

  /** Returns a key's newest value. Keys cost least in their order. */
  public Optional<String> get(String key) {
    RowWriter prefix = prefixOf(key);
    String value = "";
    for (Cursor rows = lookups.select(prefix.bytes(), prefix.length()); rows.next(); ) {
      value = in.reset(rows.row(), prefix.length() + Long.BYTES).readString();
    }
    return Optional.of(value).filter(it -> !it.isEmpty());
  }

  /** Writes the marks of a new step, which sets these values. */
  public List<Segment> plus(String source, long step, Map<String, String> values) {
    if (values.isEmpty()) {
      return segments;
    }
    List<byte[]> rows =
        values.entrySet().stream().map(it -> rowOf(it.getKey(), step, it.getValue())).toList();
    try (SegmentFile file = newFile(source, step)) {
      List<Segment> next = ArchivedIds.plus(segments, rows, file, storage);
      file.finish();
      return next;
    }
  }

  /** Writes the marks of a new step, which are those of an {@code earlier} one. */
  public List<Segment> rewound(String source, long step, long earlier) {
    if (segments.isEmpty()) {
      return segments;
    }
    try (SegmentFile file = newFile(source, step)) {
      SegmentWriter writer = file.segment(SegmentWriter.Layout.PROBED);
      Cursor rows = MergingCursor.of(segments.stream().map(reader::cursor).toList());
      for (boolean hasRow = rows.next(); hasRow; ) {
        String key = keyOf(rows);
        String then = "";
        String now = "";
        for (; hasRow && keyOf(rows).equals(key); hasRow = rows.next()) {
          long since = in.readFixed(Long.BYTES);
          now = in.readString();
          then = since <= earlier ? now : then;
          writer.add(rows.row(), rows.length(), 1);
        }
        if (!then.equals(now)) {
          byte[] row = rowOf(key, step, then);
          writer.add(row, row.length, 1);
        }
      }
      List<Segment> next = writer.finish().stream().toList();
      file.finish();
      return next;
    }
  }

  @Override
  public void close() {
    reader.close();
  }

  private String keyOf(Cursor rows) {
    return in.reset(rows.row(), Partitions.PREFIX).readString();
  }

  private SegmentFile newFile(String source, long step) {
    return new SegmentFile(
        storage, Folders.IDS + "/" + PREFIX + source + "." + Folders.uniqueName(step));
  }

  private static RowWriter prefixOf(String key) {
    RowWriter row = new RowWriter();
    row.writeFixed(0, Partitions.PREFIX);
    row.writeString(key);
    return row;
  }

  private static byte[] rowOf(String key, long step, String value) {
    RowWriter row = prefixOf(key);
    row.writeFixed(step, Long.BYTES);
    row.writeString(value);
    return row.toArray();
  }
}
