package dev.deltaforge.engine.operator.topk;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.zset.Partitions;
import java.util.List;

/** Some of a row's fields, in another order. It can be taken of the row's bytes. */
public record Projection(Shape.Struct row, List<Column> columns) {
  /** The row's field with this index, which may sort the other way round than in the row. */
  public record Column(int index, boolean isInverted) {}

  /** Returns a ranker for one thread, which gives each row this projection as its rank. */
  Ranker ranker() {
    Shape[] fields = row.fields().stream().map(Shape.Field::shape).toArray(Shape[]::new);
    Column[] wanted = columns.toArray(Column[]::new);
    int[] starts = new int[fields.length + 1];
    starts[0] = Partitions.PREFIX;
    RowReader in = new RowReader();
    return (bytes, prefixEnd, length, out) -> {
      in.reset(bytes, prefixEnd);
      starts[1] = prefixEnd;
      for (int i = 1; i < fields.length - 1; i++) {
        fields[i].skip(in);
        starts[i + 1] = in.position();
      }
      starts[fields.length] = length;
      for (Column column : wanted) {
        int start = out.length();
        out.writeBytes(bytes, starts[column.index], starts[column.index + 1]);
        if (column.isInverted) {
          out.invertFrom(start);
        }
      }
      return true;
    };
  }
}
