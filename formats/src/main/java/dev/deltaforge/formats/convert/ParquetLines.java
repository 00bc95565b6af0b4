package dev.deltaforge.formats.convert;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.deltaforge.api.codec.Shape;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.column.page.PageReader;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.convert.GroupRecordConverter;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;
import org.apache.parquet.format.converter.ParquetMetadataConverter;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.hadoop.metadata.ColumnPath;
import org.apache.parquet.hadoop.metadata.ParquetMetadata;
import org.apache.parquet.io.ColumnIOFactory;
import org.apache.parquet.io.RecordReader;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;

/**
 * Reads some columns of a Parquet file, holding one page of each. The library decodes the pages,
 * but we find them: its own file reader cannot be loaded without Hadoop.
 */
public final class ParquetLines extends Conversion {
  private static final int MAGIC = 0x31524150;
  private static final int TAIL_BYTES = 8;

  private final SeekableByteChannel file;
  private final Shape.Struct record;
  private final List<String> wanted;
  private final PartitionFolders folders;
  private MessageType columns;
  private ParquetValues values;
  private Iterator<BlockMetaData> groups;
  private RecordReader<Group> rows;
  private long rowsLeft;

  /** Takes over {@code file}. */
  public ParquetLines(
      SeekableByteChannel file,
      Shape.Struct record,
      String deleteMarker,
      PartitionFolders folders) {
    this.folders = folders;
    this.file = file;
    this.record = record;
    wanted = Stream.concat(record.names().stream(), Stream.of(deleteMarker)).toList();
  }

  @Override
  boolean convertNext(JsonGenerator out) throws IOException {
    if (groups == null) {
      readFooter();
    }
    while (rowsLeft == 0) {
      if (!groups.hasNext()) {
        return false;
      }
      start(groups.next());
    }
    rowsLeft--;
    values.writeRow(rows.read(), record, out);
    return true;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void readFooter() throws IOException {
    long end = file.size() - TAIL_BYTES;
    ByteBuffer tail =
        ByteBuffer.wrap(
                Channels.newInputStream(file.position(Math.max(0, end))).readNBytes(TAIL_BYTES))
            .order(ByteOrder.LITTLE_ENDIAN);
    if (end < 0 || tail.getInt(Integer.BYTES) != MAGIC) {
      throw new IOException("it is cut short, encrypted, or not Parquet");
    }
    file.position(end - tail.getInt(0));
    FileMetaData stored =
        Util.readFileMetaData(new BufferedInputStream(Channels.newInputStream(file)));
    ParquetMetadata footer = new ParquetMetadataConverter().fromParquetMetadata(stored);
    MessageType all = footer.getFileMetaData().getSchema();
    columns =
        new MessageType(
            all.getName(),
            all.getFields().stream().filter(field -> wanted.contains(field.getName())).toList());
    if (columns.getFieldCount() == 0) {
      throw new IOException("it has none of the columns " + wanted);
    }
    folders.checkColumns(columns.getFields().stream().map(Type::getName).toList());
    checkRowCounts(stored.getNum_rows(), footer.getBlocks());
    values = new ParquetValues(footer.getFileMetaData().getKeyValueMetaData());
    groups = footer.getBlocks().iterator();
  }

  /** A footer has no checksum, but it states the number of rows in three ways. */
  private void checkRowCounts(long total, List<BlockMetaData> blocks) throws IOException {
    boolean agree = total == blocks.stream().mapToLong(BlockMetaData::getRowCount).sum();
    for (BlockMetaData group : blocks) {
      agree &= group.getRowCount() >= 0;
      for (ColumnChunkMetaData chunk : group.getColumns()) {
        String[] path = chunk.getPath().toArray();
        if (columns.containsPath(path) && columns.getMaxRepetitionLevel(path) == 0) {
          agree &= chunk.getValueCount() == group.getRowCount();
        }
      }
    }
    if (!agree) {
      throw new IOException("it is corrupt: its footer has several numbers of rows");
    }
  }

  private void start(BlockMetaData group) {
    rowsLeft = group.getRowCount();
    PageReadStore pages =
        new PageReadStore() {
          @Override
          public PageReader getPageReader(ColumnDescriptor column) {
            return new ParquetPages(
                file,
                group.getColumns().stream()
                    .filter(chunk -> chunk.getPath().equals(ColumnPath.get(column.getPath())))
                    .findFirst()
                    .orElseThrow());
          }

          @Override
          public long getRowCount() {
            return group.getRowCount();
          }
        };
    if (rowsLeft > 0) {
      rows =
          new ColumnIOFactory()
              .getColumnIO(columns)
              .getRecordReader(pages, new GroupRecordConverter(columns));
    }
  }
}
