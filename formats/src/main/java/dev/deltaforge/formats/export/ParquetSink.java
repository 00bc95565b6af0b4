package dev.deltaforge.formats.export;

import com.github.luben.zstd.Zstd;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.store.model.Table;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.compression.CompressionCodecFactory.BytesInputCompressor;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.ColumnIOFactory;
import org.apache.parquet.io.api.RecordConsumer;
import org.apache.parquet.schema.LogicalTypeAnnotation.UUIDLogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;

/**
 * Writes a Parquet file, with one row group in memory. It drives parquet-java's file writer itself,
 * since the usual {@code ParquetWriter} and its codecs would need Hadoop on the class path.
 */
public final class ParquetSink implements RowSink {
  /** The precision of a decimal column: the most that Parquet's readers take. */
  public static final int DECIMAL_DIGITS = 38;

  /** The scale of a decimal column, which Parquet fixes. */
  public static final int DECIMAL_SCALE = 18;

  private static final long GROUP_BYTES = 32 << 20;
  private static final long LEAST_GROUP_BYTES = 1 << 20;

  /** A group's buffers have spare room, and are copied as it is written. */
  private static final int COPIES = 2;

  private static final AtomicInteger OPEN = new AtomicInteger();
  private static final int LONGEST_STATISTIC = 64;
  private static final int ROWS_BETWEEN_SIZE_CHECKS = 64;

  /**
   * The group's size is checked after each such row, and from the first on no statistics are kept.
   */
  private static final int LARGE_ROW = 256 << 10;

  private ParquetProperties properties;
  private boolean hasLargeRows;
  private final ParquetColumns columns;
  private final MessageType schema;
  private final ParquetFileWriter file;
  private RowGroup group;

  ParquetSink(Table table, OutputStream out) throws IOException {
    this(
        table.shape(),
        it -> new MessageType(table.name(), it.getFields()),
        "Nothing was exported. Export it as jsonl",
        out);
  }

  /**
   * Starts a file.
   *
   * @param label may give the schema a name, and its fields ids
   * @param advice what to tell the user about a value that Parquet cannot hold
   */
  public ParquetSink(
      Shape.Struct shape, UnaryOperator<MessageType> label, String advice, OutputStream out)
      throws IOException {
    columns = new ParquetColumns(shape, advice);
    schema = label.apply(columns.schema());
    var settings = ParquetProperties.builder().withStatisticsTruncateLength(LONGEST_STATISTIC);
    for (ColumnDescriptor column : schema.getColumns()) {
      // Iceberg's Java reader takes their bounds for signed, and would skip groups that match.
      if (column.getPrimitiveType().getLogicalTypeAnnotation()
          instanceof UUIDLogicalTypeAnnotation) {
        settings.withStatisticsEnabled(String.join(".", column.getPath()), false);
      }
    }
    properties = settings.build();
    file =
        new ParquetFileWriter(
            new ParquetStream(out),
            schema,
            ParquetFileWriter.Mode.CREATE,
            GROUP_BYTES,
            0,
            null,
            properties);
    file.start();
    OPEN.incrementAndGet();
  }

  /**
   * A server streams many splits at once. Their groups share a quarter of the heap, and none waits.
   */
  private static long groupBytes() {
    long share = Runtime.getRuntime().maxMemory() / 4 / COPIES / OPEN.get();
    return Math.max(LEAST_GROUP_BYTES, Math.min(GROUP_BYTES, share));
  }

  @Override
  public void close() {
    OPEN.decrementAndGet();
  }

  @Override
  public void add(byte[] row) throws IOException {
    if (row.length >= LARGE_ROW && !hasLargeRows) {
      // The library holds each group's least and greatest values, whole, until the file ends.
      hasLargeRows = true;
      properties = ParquetProperties.builder().withStatisticsEnabled(false).build();
      endGroup();
    }
    if (group == null) {
      group = new RowGroup();
    }
    columns.write(row, group.records);
    if ((++group.rows % ROWS_BETWEEN_SIZE_CHECKS == 0 || row.length >= LARGE_ROW)
        && group.values.getBufferedSize() >= groupBytes()) {
      endGroup();
    }
  }

  @Override
  public void finish() throws IOException {
    endGroup();
    file.end(Map.of());
  }

  private void endGroup() throws IOException {
    if (group != null) {
      group.write();
      group = null;
    }
  }

  private final class RowGroup {
    final ColumnChunkPageWriteStore pages =
        new ColumnChunkPageWriteStore(
            new ZstdPages(), schema, properties.getAllocator(), LONGEST_STATISTIC);
    final ColumnWriteStore values = properties.newColumnWriteStore(schema, pages, pages);
    final RecordConsumer records =
        new ColumnIOFactory().getColumnIO(schema).getRecordWriter(values);
    long rows;

    void write() throws IOException {
      records.flush();
      file.startBlock(rows);
      values.flush();
      pages.flushToFileWriter(file);
      file.endBlock();
      values.close();
      pages.close();
    }
  }

  private static final class ZstdPages implements BytesInputCompressor {
    @Override
    public BytesInput compress(BytesInput page) throws IOException {
      ByteArrayOutputStream raw = new ByteArrayOutputStream((int) page.size());
      page.writeAllTo(raw);
      return BytesInput.from(Zstd.compress(raw.toByteArray(), 1));
    }

    @Override
    public CompressionCodecName getCodecName() {
      return CompressionCodecName.ZSTD;
    }

    @Override
    public void release() {}
  }
}
