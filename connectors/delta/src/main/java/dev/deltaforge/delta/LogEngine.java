package dev.deltaforge.delta;

import dev.deltaforge.formats.convert.ParquetCells;
import io.delta.kernel.data.FilteredColumnarBatch;
import io.delta.kernel.data.Row;
import io.delta.kernel.defaults.engine.DefaultExpressionHandler;
import io.delta.kernel.defaults.engine.DefaultFileSystemClient;
import io.delta.kernel.defaults.engine.DefaultJsonHandler;
import io.delta.kernel.defaults.internal.data.DefaultRowBasedColumnarBatch;
import io.delta.kernel.engine.Engine;
import io.delta.kernel.engine.ExpressionHandler;
import io.delta.kernel.engine.FileReadResult;
import io.delta.kernel.engine.FileSystemClient;
import io.delta.kernel.engine.JsonHandler;
import io.delta.kernel.engine.ParquetHandler;
import io.delta.kernel.expressions.Column;
import io.delta.kernel.expressions.Predicate;
import io.delta.kernel.internal.data.GenericRow;
import io.delta.kernel.internal.util.VectorUtils;
import io.delta.kernel.types.ArrayType;
import io.delta.kernel.types.BooleanType;
import io.delta.kernel.types.DataType;
import io.delta.kernel.types.IntegerType;
import io.delta.kernel.types.LongType;
import io.delta.kernel.types.MapType;
import io.delta.kernel.types.StringType;
import io.delta.kernel.types.StructType;
import io.delta.kernel.utils.CloseableIterator;
import io.delta.kernel.utils.DataFileStatus;
import io.delta.kernel.utils.FileStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.parquet.example.data.Group;

/** Kernel's default engine, but for its reader of checkpoints, which cannot load without Hadoop. */
record LogEngine(LogFiles files) implements Engine, ParquetHandler {
  @Override
  public ExpressionHandler getExpressionHandler() {
    return new DefaultExpressionHandler();
  }

  @Override
  public JsonHandler getJsonHandler() {
    return new DefaultJsonHandler(files);
  }

  @Override
  public FileSystemClient getFileSystemClient() {
    return new DefaultFileSystemClient(files);
  }

  @Override
  public ParquetHandler getParquetHandler() {
    return this;
  }

  /** A reader is free to ignore the predicate. */
  @Override
  public CloseableIterator<FileReadResult> readParquetFiles(
      CloseableIterator<FileStatus> all, StructType schema, Optional<Predicate> predicate) {
    return all.map(
        file -> {
          List<Row> rows = new ArrayList<>();
          try (var channel = files.locate(file.getPath(), file.getSize()).open()) {
            ParquetCells.forEachRecord(
                channel, schema.fieldNames(), record -> rows.add(rowOf(record, schema)));
          } catch (IOException e) {
            throw new UncheckedIOException(file.getPath() + " cannot be read", e);
          }
          return new FileReadResult(new DefaultRowBasedColumnarBatch(schema, rows), file.getPath());
        });
  }

  @Override
  public CloseableIterator<DataFileStatus> writeParquetFiles(
      String folder, CloseableIterator<FilteredColumnarBatch> rows, List<Column> withStatistics) {
    throw LogFiles.readOnly();
  }

  @Override
  public void writeParquetFileAtomically(
      String path, CloseableIterator<FilteredColumnarBatch> rows) {
    throw LogFiles.readOnly();
  }

  private static Row rowOf(Group record, StructType schema) {
    Map<Integer, Object> values = new HashMap<>();
    for (int i = 0; i < schema.length(); i++) {
      String name = schema.at(i).getName();
      if (record.getType().containsField(name)) {
        int field = record.getType().getFieldIndex(name);
        values.put(i, valueOf(record, field, schema.at(i).getDataType()));
      }
    }
    return new GenericRow(schema, values);
  }

  /** Has the types that the actions of a log have. */
  private static Object valueOf(Group parent, int field, DataType type) {
    if (parent.getFieldRepetitionCount(field) == 0) {
      return null;
    } else if (type instanceof StringType) {
      return parent.getString(field, 0);
    } else if (type instanceof LongType) {
      return parent.getLong(field, 0);
    } else if (type instanceof IntegerType) {
      return parent.getInteger(field, 0);
    } else if (type instanceof BooleanType) {
      return parent.getBoolean(field, 0);
    }
    Group group = parent.getGroup(field, 0);
    if (type instanceof StructType struct) {
      return rowOf(group, struct);
    }
    List<Group> entries =
        IntStream.range(0, group.getFieldRepetitionCount(0))
            .mapToObj(i -> group.getGroup(0, i))
            .toList();
    if (type instanceof ArrayType list) {
      DataType element = list.getElementType();
      return VectorUtils.buildArrayValue(
          entries.stream().map(it -> valueOf(it, 0, element)).toList(), element);
    }
    DataType value = ((MapType) type).getValueType();
    Map<String, String> map = new HashMap<>();
    entries.forEach(it -> map.put(it.getString(0, 0), (String) valueOf(it, 1, value)));
    return VectorUtils.stringStringMapValue(map);
  }
}
