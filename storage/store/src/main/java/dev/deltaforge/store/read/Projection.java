package dev.deltaforge.store.read;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.Names;
import dev.deltaforge.store.model.Table;
import dev.deltaforge.zset.Partitions;
import java.util.List;
import java.util.stream.IntStream;

/** Keeps a table's key and some other fields, in the table's order. For one thread. */
public final class Projection {
  private final List<Shape.Field> fields;
  private final boolean[] isKept;
  private final RowReader in = new RowReader();

  Projection(Shape.Struct whole, Shape.Struct kept) {
    fields = whole.fields();
    isKept = new boolean[fields.size()];
    for (int i = 0; i < isKept.length; i++) {
      isKept[i] = kept.fields().contains(fields.get(i));
    }
  }

  /** Returns the shape of the key and the named fields, or of all fields if none is named. */
  public static Shape.Struct shapeOf(Table table, List<String> names) {
    List<String> all = table.shape().names();
    for (String name : names) {
      if (!all.contains(name)) {
        throw new DeltaForgeException(
            ErrorCode.BAD_USAGE,
            "Table '%s' has no field '%s'. %s"
                .formatted(table.name(), name, Names.hint(name, all)));
      }
    }
    return new Shape.Struct(
        IntStream.range(0, all.size())
            .filter(i -> names.isEmpty() || i < table.keyFields() || names.contains(all.get(i)))
            .mapToObj(table.shape().fields()::get)
            .toList());
  }

  /** Replaces {@code out} with the row's partition and its kept fields. */
  void copy(byte[] row, RowWriter out) {
    out.truncate(0).writeBytes(row, 0, Partitions.PREFIX);
    in.reset(row, Partitions.PREFIX);
    for (int i = 0; i < isKept.length; i++) {
      int start = in.position();
      fields.get(i).shape().skip(in);
      if (isKept[i]) {
        out.writeBytes(row, start, in.position());
      }
    }
  }
}
