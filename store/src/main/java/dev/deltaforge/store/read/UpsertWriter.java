package dev.deltaforge.store.read;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.deltaforge.api.codec.Scales;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.text.RowJson;
import dev.deltaforge.zset.SignedSegments;
import dev.deltaforge.zset.io.FileIO;
import java.io.IOException;
import java.util.function.LongFunction;

/** Writes a table's changes by key, as JSON lines. */
final class UpsertWriter implements KeyChanges.Receiver<IOException> {
  private final RowJson rowJson;
  private final RowJson keyJson;
  private final JsonGenerator out;
  private boolean writesUpserts = true;
  private boolean writesDeletes = true;

  private UpsertWriter(Shape.Struct row, Shape.Struct key, JsonGenerator out) {
    rowJson = new RowJson(row);
    keyJson = new RowJson(key);
    this.out = out;
  }

  static void write(Store store, FileIO files, KeyChanges changes, JsonGenerator out)
      throws IOException {
    Shape.Struct key = changes.shape().first(changes.table().keyFields());
    var writer = new UpsertWriter(changes.shape(), key, out);
    LongFunction<SignedSegments> tables =
        version -> store.kept().table(version, changes.table().name());
    if (Scales.occurIn(key)) {
      // To a follower, 1.5 and 1.50 may be one key. So the delete of either must come first.
      writer.writesUpserts = false;
      changes.audit(store, changes.read(files, tables, /* wasUnique= */ false, writer));
      writer.writesUpserts = true;
      writer.writesDeletes = false;
    }
    changes.audit(store, changes.read(files, tables, /* wasUnique= */ false, writer));
  }

  @Override
  public void upsert(byte[] row) throws IOException {
    if (writesUpserts) {
      out.writeRaw("{\"op\":\"upsert\",\"row\":");
      rowJson.write(row, out);
      out.writeRaw("}\n");
    }
  }

  @Override
  public void delete(byte[] row) throws IOException {
    if (writesDeletes) {
      out.writeRaw("{\"op\":\"delete\",\"key\":");
      keyJson.write(row, out);
      out.writeRaw("}\n");
    }
  }
}
