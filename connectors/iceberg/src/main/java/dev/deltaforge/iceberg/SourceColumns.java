package dev.deltaforge.iceberg;

import dev.deltaforge.api.codec.Shape.Scalar;
import dev.deltaforge.connect.lake.LakeColumn;
import dev.deltaforge.connect.lake.LakeColumn.Kind;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.List;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.util.ByteBuffers;

/** Iceberg's types and values, in a source's terms. */
final class SourceColumns {
  private SourceColumns() {}

  static LakeColumn of(NestedField field) {
    Type type = field.type();
    List<NestedField> parts = type.isNestedType() ? type.asNestedType().fields() : List.of();
    Scalar scalar = scalarOf(type);
    Kind kind =
        switch (type.typeId()) {
          case STRUCT -> Kind.STRUCT;
          case LIST -> Kind.LIST;
          case MAP -> Kind.MAP;
          default -> scalar == null ? Kind.UNSUPPORTED : Kind.SCALAR;
        };
    String name = type.toString();
    if (parts.stream().anyMatch(it -> it.initialDefault() != null)) {
      kind = Kind.UNSUPPORTED;
      name += " with a nested default";
    }
    return new LakeColumn(
        field.fieldId(),
        field.name(),
        name,
        kind,
        scalar,
        parts.stream().map(SourceColumns::of).toList());
  }

  /** Returns the file's partition value, or else the column's default, as {@code ParquetCells}. */
  static String valueIfAbsent(FileScanTask task, NestedField column) {
    List<PartitionField> fields = task.spec().fields();
    for (int i = 0; i < fields.size(); i++) {
      if (fields.get(i).sourceId() == column.fieldId() && fields.get(i).transform().isIdentity()) {
        return textOf(task.file().partition().get(i, Object.class), column.type());
      }
    }
    return textOf(column.initialDefault(), column.type());
  }

  private static String textOf(Object value, Type type) {
    if (value == null) {
      return null;
    }
    return switch (type.typeId()) {
      case DATE -> LocalDate.ofEpochDay((Integer) value).toString();
      case TIMESTAMP -> Instant.EPOCH.plus((Long) value, ChronoUnit.MICROS).toString();
      case TIMESTAMP_NANO -> Instant.EPOCH.plusNanos((Long) value).toString();
      case FLOAT, DOUBLE -> Double.toString(((Number) value).doubleValue());
      case BINARY, FIXED ->
          Base64.getEncoder()
              .encodeToString(
                  value instanceof byte[] bytes
                      ? bytes
                      : ByteBuffers.toByteArray((ByteBuffer) value));
      default -> value.toString();
    };
  }

  private static Scalar scalarOf(Type type) {
    return switch (type.typeId()) {
      case BOOLEAN -> Scalar.BOOLEAN;
      case INTEGER -> Scalar.INT;
      case LONG, TIME -> Scalar.LONG;
      case FLOAT -> Scalar.FLOAT;
      case DOUBLE -> Scalar.DOUBLE;
      case DECIMAL -> Scalar.DECIMAL;
      case DATE -> Scalar.DATE;
      case TIMESTAMP, TIMESTAMP_NANO -> Scalar.INSTANT;
      case STRING -> Scalar.STRING;
      case UUID -> Scalar.UUID;
      case BINARY, FIXED -> Scalar.BYTES;
      default -> null;
    };
  }
}
