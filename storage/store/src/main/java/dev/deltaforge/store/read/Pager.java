package dev.deltaforge.store.read;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Scales;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.model.Table;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.store.read.TableReader.Page;
import dev.deltaforge.store.read.TableReader.RowQuery;
import dev.deltaforge.store.text.FieldText;
import dev.deltaforge.store.text.RowJson;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.SegmentReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Fills one page. Rows come by partition, and within one in the order of their fields. */
final class Pager {
  private static final int PAGE_BYTES = 4 << 20;

  private final Version version;
  private final TableFiles files;
  private final RowQuery query;
  private final TableReader.PageRoom room;
  private final KeyPrefixes keys;
  private final RowJson rowJson;
  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream(256);

  /** The partition and the key, and on resuming a page token's anchor. */
  private final RowWriter from;

  private final int prefixLength;
  private int rows;

  Pager(Version version, TableFiles files, RowQuery query, TableReader.PageRoom room) {
    this.room = room;
    this.version = version;
    this.files = files;
    this.query = query;
    this.rowJson = new RowJson(files.table().shape());
    this.keys = new KeyPrefixes(files.table(), query.key(), files.partitions());
    this.from = keys.prefix();
    this.prefixLength = from.length();
  }

  /** Returns whether it reads no rows but those that it shows. */
  boolean isLookup() {
    return keys.inOnePartition() && !keys.filtered;
  }

  int firstPartition() {
    return Partitions.of(from.bytes());
  }

  Page read(SegmentReader reader, Optional<PageToken> after) {
    Optional<String> next;
    try (JsonGenerator out = RowJson.generator(bytes)) {
      out.writeStartObject();
      out.writeNumberField("version", version.number());
      out.writeStringField("version_id", version.id());
      out.writeNumberField("input_version", version.inputVersion());
      out.writeArrayFieldStart("rows");
      next = copyRows(reader, after, out).map(token -> token.encode(query));
      out.writeEndArray();
      out.writeStringField("next", next.orElse(null));
      out.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Page(version.number(), version.inputVersion(), rows, next, bytes.toByteArray());
  }

  private Optional<PageToken> copyRows(
      SegmentReader reader, Optional<PageToken> after, JsonGenerator out) throws IOException {
    boolean whole = !keys.inOnePartition();
    int first = firstPartition();
    int last = whole ? files.partitions() - 1 : first;
    Difference set = new Difference(reader, whole ? files.segments() : files.segments(first));
    long skip = 0;
    if (after.isPresent()) {
      first = Math.max(first, after.get().partition());
      skip = after.get().skip();
      from.writeBytes(after.get().anchor(), 0, after.get().anchor().length);
    }
    for (int partition = first; partition <= last; partition++) {
      Partitions.set(from.bytes(), partition);
      Cursor found = set.select(from.bytes(), prefixLength, from.length());
      Optional<PageToken> next = copyPartition(found, skip, out);
      if (next.isPresent()) {
        return next;
      }
      from.truncate(prefixLength);
      skip = 0;
    }
    return Optional.empty();
  }

  /** Copies all but the first {@code skip} occurrences, and says where it stopped if it did. */
  private Optional<PageToken> copyPartition(Cursor set, long skip, JsonGenerator out)
      throws IOException {
    // Invariant: `passed` occurrences lie between the anchor and the row, which starts with it.
    int anchorEnd = from.length();
    long passed = 0;
    for (boolean first = true; set.next(); first = false) {
      if (!first && set.shared() < prefixLength + PageToken.LONGEST_ANCHOR) {
        anchorEnd = set.shared() + 1;
        passed = 0;
      }
      long left = keys.matches(set.row()) ? TableFiles.occurrences(files.table(), set) : 0;
      long skipped = Math.max(0, Math.min(skip, left));
      skip -= skipped;
      passed += skipped;
      for (left -= skipped; left > 0; left--, passed++, rows++) {
        // A row that is longer than a page starts one, so a page's room is known before it grows.
        boolean isFull = Math.max(bytes.size(), set.length()) >= PAGE_BYTES && rows > 0;
        if (rows == query.limit() || isFull) {
          byte[] anchor = Arrays.copyOfRange(set.row(), prefixLength, anchorEnd);
          return Optional.of(
              new PageToken(
                  version.number(), version.id(), Partitions.of(set.row()), passed, anchor));
        }
        room.require((long) bytes.size() + set.length(), Math.max(PAGE_BYTES, set.length()));
        rowJson.write(set.row(), out);
      }
    }
    return Optional.empty();
  }

  /**
   * Finds the rows under key fields that are given as text. Usually those are the rows that start
   * with the fields' bytes. But 1.5 must also find 1.50, so the prefix ends before the first scale,
   * and the rows under it are filtered. For one thread.
   */
  static final class KeyPrefixes {
    private final Shape shape;
    private final RowWriter wanted = new RowWriter();
    private final RowWriter found = new RowWriter();
    private final RowReader in = new RowReader();
    private boolean filtered;
    private boolean inOnePartition;
    private int prefixLength = Partitions.PREFIX;

    KeyPrefixes(Table table, List<String> key, int partitions) {
      if (table.keyFields() == 0 && !key.isEmpty()) {
        throw new DeltaForgeException(
            ErrorCode.BAD_USAGE,
            "The table '%s' has no key. Ask for it without one.".formatted(table.name()));
      } else if (key.size() > table.keyFields()) {
        throw new DeltaForgeException(
            ErrorCode.BAD_USAGE,
            "The key of table '%s' is (%s), but %d fields were given."
                .formatted(
                    table.name(),
                    String.join(", ", table.shape().first(table.keyFields()).names()),
                    key.size()));
      }
      shape = table.shape().first(key.size());
      wanted.writeFixed(0, Partitions.PREFIX);
      for (int i = 0; i < key.size(); i++) {
        Shape.Field field = table.shape().fields().get(i);
        encode(table, field, key.get(i));
        if (!filtered) {
          filtered = Scales.occurIn(field.shape());
          extendPrefix(field.shape());
        }
        if (i == 0 && !filtered) {
          inOnePartition = true;
          Partitions.route(wanted.bytes(), wanted.length(), partitions);
        }
      }
    }

    /** Throws {@code BAD_USAGE} unless rows of the table can have this key. */
    static void requireFit(Table table, List<String> key) {
      var unused = new KeyPrefixes(table, key, 1);
    }

    static boolean fit(Table table, List<String> key) {
      try {
        requireFit(table, key);
        return true;
      } catch (DeltaForgeException misfit) {
        return false;
      }
    }

    /** Returns a partition, and the bytes that follow it in every row under the key. */
    RowWriter prefix() {
      RowWriter prefix = new RowWriter();
      prefix.writeBytes(wanted.bytes(), 0, prefixLength);
      return prefix;
    }

    /** Returns whether only the prefix's partition has such rows. If not, that is the first one. */
    boolean inOnePartition() {
      return inOnePartition;
    }

    /** Returns whether a row that starts with the prefix is under the key. */
    boolean matches(byte[] row) {
      if (!filtered) {
        return true;
      }
      Scales.copyWithout(shape, in.reset(row, Partitions.PREFIX), found.truncate(0));
      return Arrays.equals(
          found.bytes(), 0, found.length(), wanted.bytes(), Partitions.PREFIX, wanted.length());
    }

    private void extendPrefix(Shape field) {
      if (!filtered) {
        prefixLength = wanted.length();
      } else if (Scales.isOneDecimal(field)) {
        // Only a decimal's last byte tells whether a scale follows.
        prefixLength = wanted.length() - 1;
      }
    }

    private void encode(Table table, Shape.Field field, String text) {
      try {
        FieldText.encode(field.shape(), text, wanted);
      } catch (IllegalArgumentException e) {
        throw new DeltaForgeException(
            ErrorCode.BAD_USAGE,
            "'%s' cannot be the field '%s' of table '%s'. %s"
                .formatted(text, field.name(), table.name(), e.getMessage()));
      }
    }
  }
}
