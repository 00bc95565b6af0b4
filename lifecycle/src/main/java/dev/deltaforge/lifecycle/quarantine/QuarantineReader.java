package dev.deltaforge.lifecycle.quarantine;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.engine.input.QuarantineNote;
import dev.deltaforge.engine.input.QuarantineStore;
import dev.deltaforge.engine.operator.ShardScan;
import dev.deltaforge.engine.operator.input.KeyHistory;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.protocol.QuarantineList;
import dev.deltaforge.protocol.json.Json;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Operation;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.text.FieldText;
import dev.deltaforge.store.text.RowJson;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentReader;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Reads one input's quarantined records in a state. For one thread. */
final class QuarantineReader implements AutoCloseable {
  private final Input<?> input;
  private final List<Segment> segments;
  private final SegmentReader reader;
  private final int partitions;

  QuarantineReader(Store store, State state, Input<?> input) {
    this.input = input;
    segments = state.segments(SetNames.quarantined(input.name()));
    reader = new SegmentReader(store.storage());
    partitions = store.partitions();
  }

  List<QuarantineList.Entry> entries(int limit) {
    List<QuarantineList.Entry> entries = new ArrayList<>();
    Cursor rows = allRows();
    while (entries.size() < limit && rows.next()) {
      entries.add(entryOf(rows));
    }
    return entries;
  }

  List<Operation.Revision> revisions() {
    List<Operation.Revision> revisions = new ArrayList<>();
    for (Cursor rows = allRows(); rows.next(); ) {
      int keyEnd = keyEnd(rows);
      revisions.add(
          new Operation.Revision(
              KeyHistory.keyOf(rows.row(), keyEnd), KeyHistory.fingerprintAt(rows.row(), keyEnd)));
    }
    return revisions;
  }

  @Override
  public void close() {
    reader.close();
  }

  /** Opens only the segments over one partition at a time, as old ones may hold large bodies. */
  private Cursor allRows() {
    return new ShardScan(reader.set(segments), 0, partitions - 1);
  }

  private int keyEnd(Cursor row) {
    RowReader in = new RowReader().reset(row.row(), Partitions.PREFIX);
    input.keyShape().skip(in);
    return in.position();
  }

  private QuarantineList.Entry entryOf(Cursor row) {
    QuarantineNote note = QuarantineNote.of(row);
    return new QuarantineList.Entry(
        input.name(),
        Json.WIRE.read(RowJson.render(input.keyShape(), row.row()), JsonNode.class),
        FieldText.optionalsIn(input.keyShape()),
        KeyHistory.fingerprintAt(row.row(), keyEnd(row)),
        QuarantineStore.recordLength(row) - Partitions.PREFIX - PartLayout.FINGERPRINT,
        Instant.ofEpochMilli(note.sinceMillis()),
        note.batch(),
        note.reason());
  }
}
