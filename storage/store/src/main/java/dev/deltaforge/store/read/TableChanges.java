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
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * What turns a table of one version into that of another, later or earlier. If the table is in only
 * one of them, or its fields or its key differ, then all the old rows are removed before all the
 * new ones are added.
 */
public final class TableChanges {
  private final VersionTables from;
  private final VersionTables to;
  private final Optional<Table> before;
  private final Optional<Table> after;
  private final Store store;
  private final FileIO files;

  TableChanges(String table, VersionTables from, VersionTables to, Store store, FileIO files) {
    this.from = from;
    this.to = to;
    this.before = from.version().findTable(table);
    this.after =
        before.isEmpty() ? Optional.of(to.version().table(table)) : to.version().findTable(table);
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
    if (!fits(key)) {
      Pager.KeyPrefixes.requireFit(after.or(() -> before).orElseThrow(), key);
    }
    try (SegmentReader reader = new SegmentReader(files);
        JsonGenerator out = RowJson.generator(lines)) {
      if (keepsItsLayout()) {
        write(before, after, key, reader, out);
      } else {
        // A key that fits one layout alone has no rows in the other.
        write(
            before.filter(it -> Pager.KeyPrefixes.fit(it, key)),
            Optional.empty(),
            key,
            reader,
            out);
        write(
            Optional.empty(), after.filter(it -> Pager.KeyPrefixes.fit(it, key)), key, reader, out);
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
        after.map(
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

  /** Returns whether either version's table can have rows under the key. */
  boolean fits(List<String> key) {
    return Stream.concat(before.stream(), after.stream())
        .anyMatch(it -> Pager.KeyPrefixes.fit(it, key));
  }

  private boolean keepsItsLayout() {
    return before.map(TableChanges::layout).equals(after.map(TableChanges::layout));
  }

  private void write(
      Optional<Table> old,
      Optional<Table> next,
      List<String> key,
      SegmentReader reader,
      JsonGenerator out)
      throws IOException {
    Optional<Table> either = next.or(() -> old);
    if (either.isPresent()) {
      Supplier<SignedSegments> current =
          () -> segments(next, to::refresh).minus(segments(old, from::refresh));
      // To index an old version's table costs an entry for each later version, so deltas come
      // first.
      SignedSegments difference =
          old.filter(it -> next.isPresent() && to.isPublished())
              .flatMap(
                  it ->
                      store
                          .kept()
                          .deltas(from.version().number(), to.version().number(), it.name()))
              .orElseGet(() -> segments(next, to::table).minus(segments(old, from::table)));
      var writer = new ChangeWriter(either.get(), reader, difference, current, out);
      if (key.isEmpty()) {
        writer.write(store.partitions(), digest(next).minus(digest(old)));
      } else {
        writer.writeUnder(key, store.partitions());
      }
    }
  }

  private static List<Object> layout(Table table) {
    return List.of(table.shape(), table.keyFields());
  }

  private static SignedSegments segments(
      Optional<Table> table, Function<String, TableFiles> files) {
    return table.map(Table::name).map(files).map(TableFiles::segments).orElse(SignedSegments.EMPTY);
  }

  private static Digest digest(Optional<Table> table) {
    return table.map(Table::digest).orElse(Digest.EMPTY);
  }
}
