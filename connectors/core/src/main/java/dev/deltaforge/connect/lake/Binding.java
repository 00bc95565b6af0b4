package dev.deltaforge.connect.lake;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.connect.lake.LakeTable.DataFile;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.convert.ParquetCells;
import dev.deltaforge.formats.convert.TableColumns;
import dev.deltaforge.formats.source.TableRows;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;

/** Which column of a table fills each field of an input. It refuses an input that does not fit. */
final class Binding {
  private final Input<?> input;
  private final TableColumns.Naming naming;
  private final Map<Integer, String> names = new TreeMap<>();
  private final List<LakeColumn> columns = new ArrayList<>();
  private final List<LakeColumn> key = new ArrayList<>();
  private final Map<String, String> keyDigests = new HashMap<>();

  Binding(LakeTable table, Input<?> input, Shape.Struct fields) {
    this.input = input;
    naming = table.naming();
    require(
        input.orderField().isEmpty(),
        "is ordered by a field, so it would ignore some of the table's changes. Leave out its orderedBy");
    require(
        fields.names().stream().noneMatch(input.deleteMarker()::equalsIgnoreCase),
        "would take its field '%s' for a delete. Give it another marker with deletedWhen",
        input.deleteMarker());
    for (Shape.Field field : fields.fields()) {
      columns.add(bind(field, table.columns(), field.name()));
    }
    for (Shape.Field field : input.keyShape().fields()) {
      LakeColumn column = columns.get(fields.names().indexOf(field.name()));
      require(
          comparesAlike(column.scalar(), field.shape().plain()),
          "has the key '%s', whose column is of the type %s. A key must have its column's own type, which is not nested or floating-point",
          field.name(),
          column.type());
      key.add(column);
    }
  }

  List<LakeColumn> key() {
    return key;
  }

  /** Returns a text that changes when a field is filled from another column. */
  String digest() {
    return digestOf(names);
  }

  /**
   * Returns a text that changes when the table's name mapping gives other names to these columns.
   * It is empty without a mapping, when all files are read by their ids or physical names.
   */
  String mappingOf(Collection<Integer> ids) {
    if (!naming.trustsIds() || naming.ids().isEmpty()) {
      return "";
    }
    Map<String, Integer> mapped = new TreeMap<>(naming.ids());
    mapped.values().retainAll(ids);
    return digestOf(mapped);
  }

  /** Returns the ids of all columns and nested fields that are read. */
  Set<Integer> ids() {
    return names.keySet();
  }

  private static String digestOf(Map<?, ?> sorted) {
    return UUID.nameUUIDFromBytes(sorted.toString().getBytes(StandardCharsets.UTF_8)).toString();
  }

  TableRows upserts(DataFile file, BitSet rows) {
    return new TableRows(file.file(), columnsOf(file, names, columns), rows, /* deletes= */ false);
  }

  TableRows deletes(DataFile file, BitSet rows) {
    return new TableRows(file.file(), keyOf(file), rows, /* deletes= */ true);
  }

  void forEachKey(DataFile file, BitSet rows, ObjIntConsumer<List<String>> visitor)
      throws IOException {
    var digest = Hashing.xxh3_64().hashStream();
    try (var channel = file.file().open()) {
      ParquetCells.forEach(
          channel,
          keyOf(file),
          key.stream().map(it -> new Shape.Field(names.get(it.id()), it.scalar())).toList(),
          (cells, position) -> {
            cells.forEach(it -> digest.putNullable(it, (text, sink) -> sink.putString(text)));
            if (rows.get(position)) {
              visitor.accept(cells, position);
            }
          });
    } catch (IOException e) {
      throw new IOException(file.file().name() + " cannot be read: " + e.getMessage(), e);
    }
    keyDigests.put(file.file().name(), HexFormat.of().toHexDigits(digest.getAsLong()));
  }

  /** Covers the deleted rows too. It costs nothing once the file's keys have been visited. */
  String digestOfKeys(DataFile file) throws IOException {
    if (!keyDigests.containsKey(file.file().name())) {
      forEachKey(file, new BitSet(), (cells, position) -> {});
    }
    return keyDigests.get(file.file().name());
  }

  private TableColumns keyOf(DataFile file) {
    Map<Integer, String> ofKey = new HashMap<>();
    key.forEach(it -> ofKey.put(it.id(), names.get(it.id())));
    return columnsOf(file, ofKey, key);
  }

  private TableColumns columnsOf(DataFile file, Map<Integer, String> read, List<LakeColumn> top) {
    Map<String, String> absent = new HashMap<>();
    top.forEach(it -> absent.put(names.get(it.id()), file.valueIfAbsent(it.id())));
    Set<Integer> partition =
        top.stream().map(LakeColumn::id).filter(file::isPartitionedBy).collect(Collectors.toSet());
    return new TableColumns(read, naming, absent, partition);
  }

  private LakeColumn bind(Shape.Field field, List<LakeColumn> among, String path) {
    List<LakeColumn> found = among.stream().filter(it -> it.name().equals(field.name())).toList();
    if (found.isEmpty()) {
      found = among.stream().filter(it -> it.name().equalsIgnoreCase(field.name())).toList();
    }
    require(
        found.size() == 1,
        "has a field '%s', but the table has only %s there. Add or rename the column, or deploy a job without that field",
        path,
        among.stream().map(LakeColumn::name).toList());
    bind(found.get(0), field.name(), field.shape(), path);
    return found.get(0);
  }

  private void bind(LakeColumn column, String name, Shape declared, String path) {
    String earlier = names.put(column.id(), name);
    require(earlier == null, "has two fields for one column, '%s' and '%s'", earlier, path);
    Shape shape = declared.plain();
    List<LakeColumn> parts = column.parts();
    if (column.kind() == LakeColumn.Kind.STRUCT && shape instanceof Shape.Struct record) {
      record.fields().forEach(it -> bind(it, parts, path + "." + it.name()));
    } else if (column.kind() == LakeColumn.Kind.LIST && shape instanceof Shape.Many list) {
      bind(parts.get(0), "element", list.element(), path);
    } else if (column.kind() == LakeColumn.Kind.LIST && shape instanceof Shape.SetOf set) {
      bind(parts.get(0), "element", set.element(), path);
    } else if (column.kind() == LakeColumn.Kind.MAP && shape instanceof Shape.MapOf map) {
      bind(parts.get(0), "key", map.key(), path);
      bind(parts.get(1), "value", map.value(), path);
    } else {
      require(
          column.kind() == LakeColumn.Kind.SCALAR
              && (shape instanceof Shape.Scalar || shape instanceof Shape.Choice),
          "cannot fill its field '%s' from a column of the type %s. Change the field, or leave it out",
          path,
          column.type());
    }
  }

  /** Returns whether values that differ in a column also differ in a field, and only those. */
  private static boolean comparesAlike(Shape.Scalar column, Shape field) {
    return column != null
        && switch (column) {
          case FLOAT, DOUBLE -> false;
          case INT, LONG -> field == Shape.Scalar.INT || field == Shape.Scalar.LONG;
          case STRING -> field == column || field instanceof Shape.Choice;
          default -> field == column;
        };
  }

  private void require(boolean holds, String problem, Object... details) {
    if (!holds) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "The input '%s' %s.".formatted(input.name(), problem.formatted(details)));
    }
  }
}
