package dev.deltaforge.formats.convert;

import dev.deltaforge.api.codec.Shape;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.channels.SeekableByteChannel;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.column.impl.ColumnReaderImpl;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.column.page.PageReader;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.convert.GroupRecordConverter;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.io.ColumnIOFactory;
import org.apache.parquet.io.RecordReader;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.io.api.PrimitiveConverter;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DateLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType;

/**
 * Reads a few flat columns of a lake table's file as texts, to compare rows by them. A value has
 * one text, however wide its column was when the file was written.
 */
public final class ParquetCells {
  private static final ParquetValues VALUES = new ParquetValues();

  private ParquetCells() {}

  /** Gives each row's cells, in the order of the {@code wanted} scalars, and its position. */
  public static void forEach(
      SeekableByteChannel file,
      TableColumns columns,
      List<Shape.Field> wanted,
      ObjIntConsumer<List<String>> visitor)
      throws IOException {
    FileMetaData footer = footerOf(file);
    columns.rename(footer);
    List<RowGroup> groups = footer.getRow_groups();
    ParquetLines.simplify(footer.getSchema(), wanted.stream().map(Shape.Field::name).toList());
    MessageType schema = ParquetLines.withoutGroups(footer).getFileMetaData().getSchema();
    int position = 0;
    for (RowGroup group : groups) {
      ColumnReader[] readers = new ColumnReader[wanted.size()];
      for (int i = 0; i < readers.length && group.getNum_rows() > 0; i++) {
        readers[i] = open(file, schema, group, wanted.get(i).name());
      }
      for (long left = group.getNum_rows(); left > 0; left--) {
        String[] cells = new String[readers.length];
        for (int i = 0; i < cells.length; i++) {
          Shape.Field field = wanted.get(i);
          cells[i] =
              readers[i] == null
                  ? columns.absent().get(field.name())
                  : next(readers[i], field.shape());
        }
        visitor.accept(Arrays.asList(cells), position++);
      }
    }
  }

  public static long rowsIn(SeekableByteChannel file) throws IOException {
    return footerOf(file).getNum_rows();
  }

  /** Gives some columns of each row as they are stored, for the checkpoint of a table's log. */
  public static void forEachRecord(
      SeekableByteChannel file, List<String> wanted, Consumer<Group> visitor) throws IOException {
    FileMetaData footer = footerOf(file);
    List<RowGroup> groups = footer.getRow_groups();
    ParquetLines.simplify(footer.getSchema(), List.of());
    MessageType all = ParquetLines.withoutGroups(footer).getFileMetaData().getSchema();
    var read =
        new MessageType(
            all.getName(),
            all.getFields().stream().filter(it -> wanted.contains(it.getName())).toList());
    for (RowGroup group : groups) {
      if (group.getNum_rows() > 0) {
        RecordReader<Group> rows =
            new ColumnIOFactory()
                .getColumnIO(read)
                .getRecordReader(pagesOf(file, all, group), new GroupRecordConverter(read));
        for (long left = group.getNum_rows(); left > 0; left--) {
          visitor.accept(rows.read());
        }
      }
    }
  }

  private static FileMetaData footerOf(SeekableByteChannel file) throws IOException {
    return ParquetHeaders.footer(file, ParquetLines.seekFooter(file));
  }

  private static PageReadStore pagesOf(SeekableByteChannel file, MessageType all, RowGroup group) {
    return new PageReadStore() {
      @Override
      public PageReader getPageReader(ColumnDescriptor column) {
        var chunk = group.getColumns().get(all.getColumns().indexOf(column)).getMeta_data();
        return new ParquetPages(file, chunk, column);
      }

      @Override
      public long getRowCount() {
        return group.getNum_rows();
      }
    };
  }

  private static ColumnReader open(
      SeekableByteChannel file, MessageType schema, RowGroup group, String name) {
    if (!schema.containsField(name)) {
      return null;
    }
    ColumnDescriptor column = schema.getColumnDescription(new String[] {name});
    return new ColumnReaderImpl(
        column,
        pagesOf(file, schema, group).getPageReader(column),
        new PrimitiveConverter() {},
        null);
  }

  private static String next(ColumnReader reader, Shape shape) throws IOException {
    ColumnDescriptor column = reader.getDescriptor();
    String text =
        reader.getCurrentDefinitionLevel() == column.getMaxDefinitionLevel()
            ? valueOf(reader, column.getPrimitiveType(), shape).toString()
            : null;
    reader.consume();
    return text;
  }

  private static Object valueOf(ColumnReader reader, PrimitiveType type, Shape shape)
      throws IOException {
    LogicalTypeAnnotation meaning = type.getLogicalTypeAnnotation();
    return switch (type.getPrimitiveTypeName()) {
      case BOOLEAN -> reader.getBoolean();
      case FLOAT -> (double) reader.getFloat();
      case DOUBLE -> reader.getDouble();
      case INT32 -> valueOf(reader.getInteger(), meaning);
      case INT64 -> valueOf(reader.getLong(), meaning);
      case INT96 -> VALUES.instantOf(reader.getBinary());
      case BINARY, FIXED_LEN_BYTE_ARRAY -> valueOf(reader.getBinary(), meaning, shape);
    };
  }

  private static Object valueOf(long value, LogicalTypeAnnotation meaning) throws IOException {
    if (meaning instanceof DecimalLogicalTypeAnnotation decimal) {
      return BigDecimal.valueOf(value, decimal.getScale());
    } else if (meaning instanceof TimestampLogicalTypeAnnotation timestamp) {
      return VALUES.instantOf(value, timestamp);
    }
    return meaning instanceof DateLogicalTypeAnnotation ? VALUES.dateOf(value) : (Object) value;
  }

  private static Object valueOf(Binary value, LogicalTypeAnnotation meaning, Shape shape)
      throws IOException {
    if (meaning instanceof DecimalLogicalTypeAnnotation decimal) {
      return ParquetValues.decimalOf(value.getBytesUnsafe(), decimal);
    } else if (shape == Shape.Scalar.UUID) {
      return ParquetValues.uuidOf(value);
    }
    return shape == Shape.Scalar.STRING
        ? value.toStringUsingUTF8()
        : Base64.getEncoder().encodeToString(value.getBytesUnsafe());
  }
}
