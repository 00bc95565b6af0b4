package dev.deltaforge.engine.input;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.engine.operator.KeyText;
import dev.deltaforge.engine.schema.BodyFormat.BodyDecoder;
import dev.deltaforge.engine.schema.InputSchema;
import dev.deltaforge.engine.schema.KeyScales;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.zset.Partitions;
import java.util.function.Function;

/**
 * Reads a record of any schema version as the fields of one record type. A record is its partition,
 * key, fingerprint and body. For one thread.
 */
public final class RecordDecoder {
  private final KeyScales keyScales;
  private final BodyDecoder bodies;
  private final RowWriter fields = new RowWriter();

  public RecordDecoder(InputSchema schema, Shape.Struct wanted, Shape.Struct key) {
    keyScales = new KeyScales(wanted, key);
    bodies = new BodyDecoder(schema, wanted);
  }

  /** Returns all the fields, those of the key first, in a buffer that the next call reuses. */
  RowWriter fieldsOf(RowWriter record, int keyEnd) {
    return fieldsOf(record, Partitions.PREFIX, keyEnd);
  }

  /** The same, for a row that has something else before its key. */
  public RowWriter fieldsOf(RowWriter record, int keyStart, int keyEnd) {
    fields.truncate(0).writeBytes(record.bytes(), keyStart, keyEnd);
    bodies.decode(record.bytes(), keyEnd + PartLayout.FINGERPRINT, record.length(), fields);
    keyScales.restore(fields);
    return fields;
  }

  /**
   * Returns what names the record of a kept row in an error: its input and its key. The read token
   * may see those, as it does for a record that fails a run, but nothing of the body.
   */
  static Function<byte[], String> namer(String input, Shape key) {
    return row ->
        "the record with key %s of input '%s'"
            .formatted(KeyText.of(key, new RowReader().reset(row, Partitions.PREFIX)), input);
  }

  /** As {@link #namer(String, Shape)}, for a set of an input's current or quarantined records. */
  static Function<byte[], String> namer(String set, Graph graph) {
    return graph.inputs().stream()
        .filter(
            it ->
                set.equals(SetNames.records(it.name()))
                    || set.equals(SetNames.quarantined(it.name())))
        .findFirst()
        .map(input -> namer(input.name(), input.keyShape()))
        .orElse(row -> "a record of the set " + set);
  }
}
