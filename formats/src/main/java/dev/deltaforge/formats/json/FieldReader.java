package dev.deltaforge.formats.json;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.batch.Stamp;
import dev.deltaforge.engine.schema.BodyFormat.BodyEncoder;
import dev.deltaforge.engine.schema.InputSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Reads records that are split into fields already. One without any counts as a blank line. */
public final class FieldReader extends RecordReader {
  private final List<List<NamedValue>> records;
  private final NamedValue marker;
  private final List<String> names;
  private final Optional<String> declaredOrder;
  private List<NamedValue> record;

  public FieldReader(Input<?> input, InputSchema schema, List<List<NamedValue>> records) {
    super(input.deleteMarker(), new BodyEncoder(schema));
    this.records = records;
    names = schema.current().names();
    declaredOrder = input.orderField().filter(names::contains);
    marker = NamedValue.ofTrue(input.deleteMarker());
  }

  @Override
  public boolean next() {
    while (line < records.size()) {
      record = records.get(line++);
      if (record.size() > 1 && !record.get(1).isDeleteMarker()) {
        object.read(withOrderField());
        return true;
      } else if (!record.isEmpty() && readsKey()) {
        return true;
      }
    }
    return false;
  }

  @Override
  public Stamp stamp() {
    return record.get(0).stamp();
  }

  @Override
  public boolean isTouch() {
    return record.size() == 1;
  }

  private List<NamedValue> withOrderField() {
    if (declaredOrder.isEmpty() || !stamp().isTime()) {
      return record;
    }
    List<NamedValue> fields = new ArrayList<>(record);
    fields.add(
        NamedValue.ofText(declaredOrder.get(), stamp().time().toString().getBytes(US_ASCII)));
    return fields;
  }

  /** A delete or a touch that gives no key, as in an input keyed by its text, refuses no batch. */
  private boolean readsKey() {
    try {
      object.read(List.of(record.get(0), marker));
      writeKey(new RowWriter());
      return true;
    } catch (BadLineException noKey) {
      if (!isTouch() && !names.contains(record.get(0).name())) {
        throw noKey;
      }
      return false;
    }
  }
}
