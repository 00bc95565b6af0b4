package dev.deltaforge.formats.json;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.schema.BodyFormat.BodyEncoder;
import dev.deltaforge.engine.schema.InputSchema;
import java.util.List;

/** Reads records that are split into fields already. One without any counts as a blank line. */
public final class FieldReader extends RecordReader {
  private final List<List<NamedValue>> records;

  public FieldReader(Input<?> input, InputSchema schema, List<List<NamedValue>> records) {
    super(input.deleteMarker(), new BodyEncoder(schema));
    this.records = records;
  }

  @Override
  public boolean next() {
    while (line < records.size()) {
      List<NamedValue> record =
          records.get(line++).stream().filter(field -> field.reading() == reading).toList();
      if (!record.isEmpty()) {
        object.read(record);
        return true;
      }
    }
    return false;
  }
}
