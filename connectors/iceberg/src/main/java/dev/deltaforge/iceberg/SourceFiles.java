package dev.deltaforge.iceberg;

import static dev.deltaforge.errors.Usage.require;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.formats.convert.ParquetCells;
import dev.deltaforge.formats.convert.TableColumns;
import dev.deltaforge.formats.convert.TableColumns.Naming;
import dev.deltaforge.formats.source.TableFile;
import java.io.IOException;
import java.nio.channels.Channels;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.deletes.PositionDeleteIndex;
import org.apache.iceberg.mapping.MappedFields;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Types.NestedField;

/** Finds a table's files, and applies its three kinds of delete. Each delete file is read once. */
final class SourceFiles {
  private final TableMetadata metadata;
  private final Naming naming = new Naming(/* trustsIds= */ true, new HashMap<>());
  private final Map<String, Map<String, BitSet>> positionsByFile = new HashMap<>();
  private final Map<String, Set<List<String>>> valuesByFile = new HashMap<>();

  SourceFiles(TableMetadata metadata) {
    this.metadata = metadata;
    String mapping = metadata.properties().get(TableProperties.DEFAULT_NAME_MAPPING);
    if (mapping != null) {
      name(Naming.TOP, NameMappingParser.fromJson(mapping).asMappedFields());
    }
  }

  Naming naming() {
    return naming;
  }

  private void name(int parent, MappedFields fields) {
    for (var field : fields.fields()) {
      if (field.id() != null) {
        field.names().forEach(name -> naming.add(parent, name, field.id()));
        if (field.nestedMapping() != null) {
          name(field.id(), field.nestedMapping());
        }
      }
    }
  }

  TableFile locate(ContentFile<?> file) {
    String name = TableFolder.plain(file.location());
    require(
        file.format() == FileFormat.PARQUET || file.format() == FileFormat.PUFFIN,
        "The table's file %s is %s, and only Parquet is read. Set write.format.default to parquet, and rewrite the table's files."
            .formatted(name, file.format()));
    return new TableFile(TableFolder.plain(metadata.location()), name, file.fileSizeInBytes());
  }

  BitSet liveRows(FileScanTask task) throws IOException {
    BitSet live = new BitSet();
    live.set(0, Math.toIntExact(task.file().recordCount()));
    Map<List<Integer>, List<Set<List<String>>>> byColumns = new HashMap<>();
    for (DeleteFile deletes : task.deletes()) {
      if (deletes.content() == FileContent.EQUALITY_DELETES) {
        byColumns
            .computeIfAbsent(deletes.equalityFieldIds(), ids -> new ArrayList<>())
            .add(valuesIn(deletes));
      } else if (deletes.format() == FileFormat.PUFFIN) {
        vectorIn(deletes).forEach(position -> live.clear(Math.toIntExact(position)));
      } else {
        live.andNot(positionsIn(deletes).getOrDefault(task.file().location(), new BitSet()));
      }
    }
    for (var deleted : byColumns.entrySet()) {
      read(
          task.file(),
          fieldsOf(deleted.getKey()),
          field -> SourceColumns.valueIfAbsent(task, field),
          (cells, position) -> {
            if (deleted.getValue().stream().anyMatch(it -> it.contains(cells))) {
              live.clear(position);
            }
          });
    }
    return live;
  }

  private PositionDeleteIndex vectorIn(DeleteFile deletes) throws IOException {
    try (var file = locate(deletes).open()) {
      return PositionDeleteIndex.deserialize(
          Channels.newInputStream(file.position(deletes.contentOffset()))
              .readNBytes(Math.toIntExact(deletes.contentSizeInBytes())),
          deletes);
    }
  }

  private Map<String, BitSet> positionsIn(DeleteFile deletes) throws IOException {
    if (!positionsByFile.containsKey(deletes.location())) {
      Map<String, BitSet> positions = new HashMap<>();
      read(
          deletes,
          List.of(MetadataColumns.DELETE_FILE_PATH, MetadataColumns.DELETE_FILE_POS),
          field -> null,
          (cells, row) ->
              positions
                  .computeIfAbsent(cells.get(0), file -> new BitSet())
                  .set(Integer.parseInt(cells.get(1))));
      positionsByFile.put(deletes.location(), positions);
    }
    return positionsByFile.get(deletes.location());
  }

  private Set<List<String>> valuesIn(DeleteFile deletes) throws IOException {
    if (!valuesByFile.containsKey(deletes.location())) {
      Set<List<String>> values = new HashSet<>();
      read(
          deletes,
          fieldsOf(deletes.equalityFieldIds()),
          field -> null,
          (cells, row) -> values.add(cells));
      valuesByFile.put(deletes.location(), values);
    }
    return valuesByFile.get(deletes.location());
  }

  /** A delete still holds after its column has been dropped. */
  private List<NestedField> fieldsOf(List<Integer> ids) {
    List<NestedField> fields = new ArrayList<>();
    for (int id : ids) {
      NestedField field =
          metadata.schemas().stream()
              .sorted(Comparator.comparingInt(Schema::schemaId).reversed())
              .map(schema -> schema.asStruct().field(id))
              .filter(Objects::nonNull)
              .findFirst()
              .orElse(null);
      require(
          field != null && SourceColumns.of(field).scalar() != null,
          "The table has equality deletes by the nested or unknown field %d, which are not read. Rewrite its data files, and reload the source."
              .formatted(id));
      fields.add(field);
    }
    return fields;
  }

  private void read(
      ContentFile<?> file,
      List<NestedField> fields,
      Function<NestedField, String> ifAbsent,
      ObjIntConsumer<List<String>> visitor)
      throws IOException {
    Set<Integer> partition =
        file.content() == FileContent.DATA
            ? metadata.spec(file.specId()).identitySourceIds()
            : Set.of();
    var columns = new TableColumns(new HashMap<>(), naming, new HashMap<>(), partition);
    List<Shape.Field> wanted = new ArrayList<>();
    for (NestedField field : fields) {
      String name = Integer.toString(field.fieldId());
      columns.names().put(field.fieldId(), name);
      columns.absent().put(name, ifAbsent.apply(field));
      wanted.add(new Shape.Field(name, SourceColumns.of(field).scalar()));
    }
    try (var channel = locate(file).open()) {
      ParquetCells.forEach(channel, columns, wanted, visitor);
    } catch (IOException e) {
      throw new IOException(file.location() + " cannot be read: " + e.getMessage(), e);
    }
  }
}
