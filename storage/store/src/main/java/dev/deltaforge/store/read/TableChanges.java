package dev.deltaforge.store.read;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Table;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.store.read.TableReader.VersionTables;
import dev.deltaforge.store.text.RowJson;
import dev.deltaforge.zset.Digest;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.SignedSegments;
import dev.deltaforge.zset.io.FileIO;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * What turns a table of one version into that of another, later or earlier. If the table is in only
 * one of them, or its fields or its key differ, then all the old rows are removed before all the
 * new ones are added.
 */
public final class TableChanges {
  private final VersionTables from;
  private final VersionTables to;
  private final Optional<TableFiles> before;
  private final Optional<TableFiles> after;
  private final Store store;
  private final FileIO files;

  TableChanges(String table, VersionTables from, VersionTables to, Store store, FileIO files) {
    this.from = from;
    this.to = to;
    this.before = from.find(table);
    this.after = before.isEmpty() ? Optional.of(to.table(table)) : to.find(table);
    this.store = store;
    this.files = files;
  }

  /** Returns the version that the changes lead to. */
  public Version target() {
    return to.version();
  }

  /**
   * Writes {@code {"op": "-" or "+", "row": {…}}} on a line for each row that was removed or added
   * under a key or its leading fields. If this throws, the lines so far are only some of them, and
   * whoever reads them must be told.
   */
  public void writeTo(OutputStream lines, List<String> key) throws IOException {
    try (SegmentReader reader = new SegmentReader(files);
        JsonGenerator out = RowJson.generator(lines)) {
      if (keepsItsLayout()) {
        write(before, after, key, reader, out);
      } else {
        write(before, Optional.empty(), key, reader, out);
        write(Optional.empty(), after, key, reader, out);
      }
    }
  }

  /**
   * As {@link #writeTo}, with one line for each key: {@code {"op": "upsert", "row": {…}}} or {@code
   * {"op": "delete", "key": {…}}}.
   *
   * @param fields those that a row has besides its key, or none for all
   */
  public void writeUpsertsTo(OutputStream lines, List<String> fields) throws IOException {
    long start = from.version().number();
    Optional<KeyChanges> upserts =
        after
            .map(TableFiles::table)
            .map(
                table ->
                    KeyChanges.of(
                        store,
                        table,
                        Projection.shapeOf(table, fields),
                        keepsItsLayout() ? start : 0,
                        to.version().number()));
    Optional<KeyChanges> oldLayout =
        before
            .filter(it -> !keepsItsLayout())
            .map(TableFiles::table)
            .map(old -> KeyChanges.of(store, old, followedIn(old, fields), start, 0));
    try (JsonGenerator out = RowJson.generator(lines)) {
      var writer = new UpsertWriter(store, files, out);
      if (upserts.isPresent()) {
        writer.write(oldLayout, upserts.get());
      } else {
        writer.write(Optional.empty(), oldLayout.orElseThrow());
      }
    }
  }

  private static Shape.Struct followedIn(Table old, List<String> fields) {
    return old.shape().names().containsAll(fields) ? Projection.shapeOf(old, fields) : old.shape();
  }

  private boolean keepsItsLayout() {
    return before.map(TableChanges::layout).equals(after.map(TableChanges::layout));
  }

  private void write(
      Optional<TableFiles> old,
      Optional<TableFiles> next,
      List<String> key,
      SegmentReader reader,
      JsonGenerator out)
      throws IOException {
    Optional<TableFiles> either = next.or(() -> old);
    if (either.isPresent()) {
      Supplier<SignedSegments> current =
          () -> segments(refreshed(next, to)).minus(segments(refreshed(old, from)));
      SignedSegments difference =
          old.filter(it -> next.isPresent() && to.isPublished())
              .flatMap(
                  it ->
                      store
                          .kept()
                          .deltas(
                              from.version().number(), to.version().number(), it.table().name()))
              .orElseGet(() -> segments(next).minus(segments(old)));
      var writer = new ChangeWriter(either.get().table(), reader, difference, current, out);
      if (key.isEmpty()) {
        writer.write(either.get().partitions(), digest(next).minus(digest(old)));
      } else {
        writer.writeUnder(key, either.get().partitions());
      }
    }
  }

  private static List<Object> layout(TableFiles files) {
    return List.of(files.table().shape(), files.table().keyFields());
  }

  private static Optional<TableFiles> refreshed(Optional<TableFiles> files, VersionTables of) {
    return files.map(stale -> of.refresh(stale.table().name()));
  }

  private static SignedSegments segments(Optional<TableFiles> files) {
    return files.map(TableFiles::segments).orElse(SignedSegments.EMPTY);
  }

  private static Digest digest(Optional<TableFiles> files) {
    return files.map(TableFiles::table).map(Table::digest).orElse(Digest.EMPTY);
  }
}
