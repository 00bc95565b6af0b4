package dev.deltaforge.store.read;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.deltaforge.api.codec.Scales;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.read.KeyChanges.Receiver;
import dev.deltaforge.store.text.RowJson;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.SignedSegments;
import dev.deltaforge.zset.io.FileIO;
import java.io.IOException;
import java.util.Optional;
import java.util.function.LongFunction;

/** Writes a table's changes as JSON lines, one for each key. */
record UpsertWriter(Store store, FileIO files, JsonGenerator out) {
  /** If the table had another layout, {@code oldLayout} removes all its rows. */
  void write(Optional<KeyChanges> oldLayout, KeyChanges changes) throws IOException {
    LongFunction<SignedSegments> tables =
        version -> store.kept().table(version, changes.table().name());
    try (SegmentReader reader = new SegmentReader(files)) {
      var lines = new Lines(changes);
      var decimals = new DecimalKeys(changes, reader, tables, lines);
      Receiver<IOException> receiver = Scales.occurIn(changes.keyShape()) ? decimals : lines;
      if (oldLayout.isPresent()) {
        KeyChanges old = oldLayout.get();
        receiver = new LayoutBridge(old, changes, reader, tables, new Lines(old), receiver);
        old.audit(store, old.read(files, tables, /* wasUnique= */ false, receiver));
      }
      changes.audit(store, changes.read(files, tables, /* wasUnique= */ false, receiver));
      decimals.flush();
    }
  }

  private final class Lines implements Receiver<IOException> {
    private final RowJson rowJson;
    private final RowJson keyJson;

    Lines(KeyChanges changes) {
      rowJson = new RowJson(changes.shape());
      keyJson = new RowJson(changes.keyShape());
    }

    @Override
    public void upsert(byte[] row) throws IOException {
      out.writeRaw("{\"op\":\"upsert\",\"row\":");
      rowJson.write(row, out);
      out.writeRaw("}\n");
    }

    @Override
    public void delete(byte[] row) throws IOException {
      out.writeRaw("{\"op\":\"delete\",\"key\":");
      keyJson.write(row, out);
      out.writeRaw("}\n");
    }
  }
}
