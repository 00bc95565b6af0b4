package dev.deltaforge.store.read;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import dev.deltaforge.store.model.Table;
import dev.deltaforge.store.sorted.Partitions;
import dev.deltaforge.store.text.FieldText;
import java.util.List;

/** Turns key fields that are given as text into the bytes that their rows start with. */
final class Keys {
  private Keys() {}

  /** Returns a partition and the encoded fields. With no fields, the partition is the first. */
  static RowWriter prefix(Table table, List<String> key, int partitions) {
    if (key.size() > table.keyFields()) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "The key of table '%s' is (%s), but %d fields were given."
              .formatted(
                  table.name(),
                  String.join(", ", table.shape().first(table.keyFields()).names()),
                  key.size()));
    }
    RowWriter prefix = new RowWriter();
    prefix.writeFixed(0, Partitions.PREFIX);
    for (int i = 0; i < key.size(); i++) {
      Shape.Field field = table.shape().fields().get(i);
      try {
        FieldText.encode(field.shape(), key.get(i), prefix);
      } catch (IllegalArgumentException e) {
        throw new DeltaForgeException(
            ErrorCode.BAD_USAGE,
            "'%s' cannot be the field '%s' of table '%s'. %s"
                .formatted(key.get(i), field.name(), table.name(), e.getMessage()));
      }
      if (i == 0) {
        Partitions.route(prefix.bytes(), prefix.length(), partitions);
      }
    }
    return prefix;
  }
}
