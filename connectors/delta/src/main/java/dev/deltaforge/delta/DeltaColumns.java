package dev.deltaforge.delta;

import static dev.deltaforge.errors.Usage.require;

import dev.deltaforge.api.codec.Shape.Scalar;
import dev.deltaforge.connect.lake.LakeColumn;
import dev.deltaforge.connect.lake.LakeColumn.Kind;
import dev.deltaforge.formats.convert.TableColumns.Naming;
import io.delta.kernel.types.ArrayType;
import io.delta.kernel.types.DataType;
import io.delta.kernel.types.DecimalType;
import io.delta.kernel.types.MapType;
import io.delta.kernel.types.StringType;
import io.delta.kernel.types.StructField;
import io.delta.kernel.types.StructType;
import io.delta.kernel.types.TimestampNTZType;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A table's columns, in a source's terms. Delta knows a column by its <em>physical</em> name, which
 * stays when the column is renamed, so its id here is a hash of that name and its parent's id.
 */
final class DeltaColumns {
  private static final String PHYSICAL_NAME = "delta.columnMapping.physicalName";
  private static final Map<String, Scalar> SCALARS =
      Map.ofEntries(
          Map.entry("boolean", Scalar.BOOLEAN),
          Map.entry("byte", Scalar.INT),
          Map.entry("short", Scalar.INT),
          Map.entry("integer", Scalar.INT),
          Map.entry("long", Scalar.LONG),
          Map.entry("float", Scalar.FLOAT),
          Map.entry("double", Scalar.DOUBLE),
          Map.entry("date", Scalar.DATE),
          Map.entry("timestamp", Scalar.INSTANT),
          Map.entry("timestamp_ntz", Scalar.INSTANT),
          Map.entry("binary", Scalar.BYTES));

  private final boolean isMapped;
  private final Naming naming = new Naming(/* trustsIds= */ false, new HashMap<>());
  private final Map<Integer, String> physicalNames = new HashMap<>();
  private final Map<Integer, DataType> types = new HashMap<>();
  private final List<LakeColumn> all;

  DeltaColumns(StructType schema, boolean isMapped) {
    this.isMapped = isMapped;
    all = fieldsOf(schema, Naming.TOP);
  }

  List<LakeColumn> all() {
    return all;
  }

  Naming naming() {
    return naming;
  }

  String physicalName(int column) {
    return physicalNames.get(column);
  }

  /** Returns a file's partition value as {@code ParquetCells} would, or null if it has none. */
  String valueIn(Map<String, String> partition, int column) {
    String text = partition.get(physicalName(column));
    if (text == null || text.isEmpty()) {
      return null;
    }
    DataType type = types.get(column);
    Scalar scalar = scalarOf(type);
    boolean hasNoZone = type instanceof TimestampNTZType;
    require(
        scalar != Scalar.BYTES && (scalar != Scalar.INSTANT || hasNoZone || text.endsWith("Z")),
        "The partition value '%s' is binary, or a timestamp in its writer's time zone, and is not read. Leave that field out of the input."
            .formatted(text));
    return switch (scalar) {
      case INT, LONG -> Long.valueOf(text).toString();
      case FLOAT -> Double.toString(Float.parseFloat(text));
      case DECIMAL -> new BigDecimal(text).setScale(((DecimalType) type).getScale()).toString();
      case DATE -> LocalDate.parse(text).toString();
      case INSTANT -> Instant.parse(text.replace(' ', 'T') + (hasNoZone ? "Z" : "")).toString();
      default -> text;
    };
  }

  private List<LakeColumn> fieldsOf(StructType struct, int parent) {
    return struct.fields().stream()
        .map(it -> columnOf(it.getName(), physicalName(it), it.getDataType(), parent))
        .toList();
  }

  private String physicalName(StructField field) {
    return isMapped ? field.getMetadata().getString(PHYSICAL_NAME) : field.getName();
  }

  private LakeColumn columnOf(String name, String physical, DataType type, int parent) {
    int id = naming.addHashed(parent, physical);
    require(
        physicalNames.put(id, physical) == null,
        "The column '%s' cannot be told from another one.".formatted(name));
    types.put(id, type);
    Scalar scalar = scalarOf(type);
    Kind kind = scalar == null ? Kind.UNSUPPORTED : Kind.SCALAR;
    List<LakeColumn> parts = List.of();
    if (type instanceof StructType struct) {
      kind = Kind.STRUCT;
      parts = fieldsOf(struct, id);
    } else if (type instanceof ArrayType list) {
      kind = Kind.LIST;
      parts = List.of(columnOf("element", "element", list.getElementType(), id));
    } else if (type instanceof MapType map) {
      kind = Kind.MAP;
      parts =
          List.of(
              columnOf("key", "key", map.getKeyType(), id),
              columnOf("value", "value", map.getValueType(), id));
    }
    return new LakeColumn(id, name, type.toString(), kind, scalar, parts);
  }

  private static Scalar scalarOf(DataType type) {
    if (type instanceof StringType) {
      return Scalar.STRING;
    }
    return type instanceof DecimalType ? Scalar.DECIMAL : SCALARS.get(type.toString());
  }
}
