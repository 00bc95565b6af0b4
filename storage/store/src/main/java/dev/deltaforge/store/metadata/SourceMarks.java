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
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The part of a source's position that is too large for a log entry, such as the files taken: a map
 * of texts, as a Z-set that grows like {@link ArchivedIds}. For one thread.
 *
 * <p>A row is a key, a step and the key's value from that step on, or an empty text for none. No
 * row is ever removed, so the newest segments can give the marks of any earlier step. Only {@link
 * #LASTING} marks differ.
 */
public final class SourceMarks implements AutoCloseable {
  /** Begins the key of a mark that has its newest value at every step. Merges drop the others. */
  public static final String LASTING = "/~";

  /** The key of a step that went on without what a rollback undid. No file's path begins so. */
  public static final String SKIP = "/skip";

  private static final String PREFIX = "marks.";
  private static final long NEWEST = Long.MAX_VALUE;

  private final Storage storage;
  private final List<Segment> segments;
  private final long asOf;
  private final SegmentReader reader;
  private final ZSetCursor lookups;
  private final ZSetCursor scans;
  private final RowReader in = new RowReader();

  /** A key's value from a step on. It is empty for none. */
  public record Mark(long step, String value) {}

  /** Opens the newest marks. */
  public SourceMarks(Storage storage, List<Segment> segments) {
    this(storage, segments, NEWEST);
  }

  /** Opens the marks as they were after a step. */
  public SourceMarks(Storage storage, List<Segment> segments, long asOf) {
    this.storage = storage;
    this.segments = segments;
    this.asOf = asOf;
    reader = new SegmentReader(storage);
    lookups = reader.set(segments);
    scans = reader.set(segments);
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

  /** Returns a key's value. Keys cost least in their order. */
  public Optional<String> get(String key) {
    return valueIn(history(key), key.startsWith(LASTING) ? NEWEST : asOf);
  }

  /** Returns all values that a key has had, oldest first, also after this view's step. */
  public List<Mark> history(String key) {
    RowWriter prefix = prefixOf(key);
    List<Mark> history = new ArrayList<>();
    for (Cursor rows = lookups.select(prefix.bytes(), prefix.length()); rows.next(); ) {
      in.reset(rows.row(), prefix.length());
      history.add(new Mark(in.readFixed(Long.BYTES), in.readString()));
    }
    return history;
  }

  /**
   * Visits, in order, each key with a prefix that has ever had a value. The visitor must not scan
   * too.
   */
  public void forEachKey(String prefix, Consumer<String> visitor) {
    RowWriter start = prefixOf(prefix);
    String last = null;
    // The last byte ends the text.
    for (Cursor rows = scans.select(start.bytes(), start.length() - 1); rows.next(); ) {
      String key = keyOf(rows);
      if (!key.equals(last)) {
        visitor.accept(key);
      }
      last = key;
    }
  }

  /** Throws if any of the marks is damaged. */
  public void readAll() {
    for (Cursor rows = allRows(); rows.next(); ) {
      var unused = keyOf(rows);
    }
  }

  /** Writes the marks of a new step, which are these marks with some more values. */
  public List<Segment> plus(String source, long step, Map<String, String> values) {
    List<Segment> base = asOf == NEWEST ? segments : rewound(source, step, values.keySet());
    if (values.isEmpty()) {
      return base;
    }
    List<byte[]> rows =
        values.entrySet().stream().map(it -> rowOf(it.getKey(), step, it.getValue())).toList();
    try (SegmentFile file = newFile(storage, source, step)) {
      List<Segment> next = ArchivedIds.plus(base, rows, file, storage, this::copyKept);
      file.finish();
      return next;
    }
  }

  /** Writes these marks, which are those of a step, to another store. */
  public List<Segment> copyTo(Storage target, String source, long step) {
    if (segments.isEmpty()) {
      return segments;
    }
    try (SegmentFile file = newFile(target, source, step)) {
      SegmentWriter writer = file.segment(SegmentWriter.Layout.PROBED);
      copyKept(allRows(), writer);
      List<Segment> copy = writer.finish().stream().toList();
      file.finish();
      return copy;
    }
  }

  /** Returns a key's value after a step, given its {@link #history}. */
  public static Optional<String> valueIn(List<Mark> history, long step) {
    String value = "";
    for (Mark mark : history) {
      value = mark.step <= step ? mark.value : value;
    }
    return Optional.of(value).filter(it -> !it.isEmpty());
  }

  private void copyKept(Cursor rows, SegmentWriter writer) {
    for (boolean hasRow = rows.next(); hasRow; ) {
      String key = keyOf(rows);
      byte[] row;
      do {
        row = Arrays.copyOf(rows.row(), rows.length());
        hasRow = rows.next();
      } while (hasRow && key.startsWith(LASTING) && keyOf(rows).equals(key));
      writer.add(row, row.length, 1);
    }
  }

  /** Adds the rows that undo all later steps, but for the keys that the new step sets itself. */
  private List<Segment> rewound(String source, long step, Set<String> except) {
    if (segments.isEmpty()) {
      return segments;
    }
    try (SegmentFile file = newFile(storage, source, step)) {
      SegmentWriter writer = file.segment(SegmentWriter.Layout.PROBED);
      Cursor rows = allRows();
      for (boolean hasRow = rows.next(); hasRow; ) {
        String key = keyOf(rows);
        String then = "";
        String now = "";
        for (; hasRow && keyOf(rows).equals(key); hasRow = rows.next()) {
          long since = in.readFixed(Long.BYTES);
          now = in.readString();
          then = since <= asOf ? now : then;
          writer.add(rows.row(), rows.length(), 1);
        }
        if (!then.equals(now) && !except.contains(key) && !key.startsWith(LASTING)) {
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

  private Cursor allRows() {
    return MergingCursor.of(segments.stream().map(reader::cursor).toList());
  }

  private String keyOf(Cursor rows) {
    return in.reset(rows.row(), Partitions.PREFIX).readString();
  }

  private static SegmentFile newFile(Storage storage, String source, long step) {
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
