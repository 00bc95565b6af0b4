package dev.deltaforge.engine.schema;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import java.util.List;
import java.util.stream.IntStream;

/** Converts a record, whose fields may have come, gone, or changed their order or type. */
final class StructConverter implements Converter {
  private final Shape[] sourceFields;
  private final int[] starts;

  /** For each target field, its position in the source, or -1. */
  private final int[] positions;

  private final Converter[] fields;

  /** The positions of the source's fields that must be absent. */
  private final int[] refused;

  StructConverter(Shape.Struct from, Shape.Struct to, ExtraFields extra) {
    List<String> names = from.names();
    sourceFields = from.fields().stream().map(Shape.Field::shape).toArray(Shape[]::new);
    starts = new int[sourceFields.length];
    positions = to.names().stream().mapToInt(names::indexOf).toArray();
    fields = new Converter[positions.length];
    for (int i = 0; i < fields.length; i++) {
      Shape target = to.fields().get(i).shape();
      fields[i] =
          positions[i] < 0
              ? absent(target)
              : Converter.between(sourceFields[positions[i]], target, extra);
    }
    refused =
        IntStream.range(0, names.size())
            .filter(i -> extra == ExtraFields.REFUSE && !to.names().contains(names.get(i)))
            .toArray();
  }

  @Override
  public boolean copy(byte[] source, RowReader in, RowWriter out) {
    for (int i = 0; i < starts.length; i++) {
      starts[i] = in.position();
      sourceFields[i].skip(in);
    }
    int end = in.position();
    for (int i : refused) {
      if (!sourceFields[i].mayBeAbsent() || source[starts[i]] != absentByte(sourceFields[i])) {
        return false;
      }
    }
    for (int i = 0; i < fields.length; i++) {
      if (!fields[i].copy(
          source, in.reset(source, positions[i] < 0 ? end : starts[positions[i]]), out)) {
        return false;
      }
    }
    in.reset(source, end);
    return true;
  }

  private static Converter absent(Shape field) {
    boolean mayBeAbsent = field.mayBeAbsent();
    byte absent = absentByte(field);
    return (source, in, out) -> {
      out.writeByte(absent);
      return mayBeAbsent;
    };
  }

  private static byte absentByte(Shape optional) {
    return (byte) (optional instanceof Shape.Reversed ? ~0 : 0);
  }
}
