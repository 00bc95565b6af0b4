package dev.deltaforge.formats.convert;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.formats.stream.HeapLimits;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.column.page.PageReader;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.convert.GroupRecordConverter;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.converter.ParquetMetadataConverter;
import org.apache.parquet.hadoop.metadata.ParquetMetadata;
import org.apache.parquet.io.ColumnIOFactory;
import org.apache.parquet.io.RecordReader;
import org.apache.parquet.io.api.GroupConverter;
import org.apache.parquet.io.api.RecordMaterializer;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;

/**
 * Reads some columns of a Parquet file, holding one page of each. The library decodes the pages,
 * but we find them: its own file reader cannot be loaded without Hadoop.
 *
 * <p>Each column that has its field's type is a {@link ParquetColumn}. Only the others, which are
 * nested or must be converted, are assembled into a row and written as JSON.
 */
public final class ParquetLines extends Conversion {
  private static final int MAGIC = 0x31524150;
  private static final int TAIL_BYTES = 8;
  private static final int DEEPEST = 100;

  /** What a byte of the footer may take as objects. */
  private static final long FOOTER_EXPANSION = 24;

  /** What the reader of a column takes besides its pages. */
  private static final int COLUMN_BYTES = 4 << 10;

  private final SeekableByteChannel file;
  private final Columns declared;
  private final List<String> wanted;
  private final HeapLimits limits;

  /** What the columns fill. An order that the record does not declare is checked as a number. */
  private final Shape.Struct shapes;

  /** Is null unless the file is a lake table's. */
  private final Selection selection;

  private long position;
  private MessageType columns;
  private ParquetValues values;
  private Iterator<RowGroup> groups;
  private final List<ParquetColumn> flat = new ArrayList<>();

  /** Assembles the other columns, or is null if there are none. */
  private RecordReader<Group> rows;

  private GroupRecordConverter builder;
  private long rowsLeft;
  private Runnable reserved;

  /** The rows of a lake table's file that are read, as upserts or as deletes. */
  public record Selection(TableColumns columns, BitSet positions, boolean deletes) {}

  private ParquetLines(
      SeekableByteChannel file, Columns declared, Selection selection, HeapLimits limits) {
    super(limits, "Parquet");
    this.selection = selection;
    this.file = file;
    this.declared = declared;
    this.limits = limits;
    wanted = declared.wanted().names();
    shapes =
        new Shape.Struct(
            declared.wanted().fields().stream()
                .map(
                    it ->
                        declared.isUndeclaredOrder(it.name())
                            ? new Shape.Field(it.name(), Shape.Scalar.LONG)
                            : it)
                .toList());
  }

  /**
   * Takes over {@code file}, and waits for all the memory that the pages of a selection will take,
   * or of the whole file if that is null.
   *
   * @param reserve waits for so many bytes, and returns what gives them back
   */
  public static ParquetLines open(
      SeekableByteChannel file,
      Columns declared,
      Selection selection,
      LongFunction<Runnable> reserve,
      HeapLimits limits)
      throws IOException {
    ParquetLines lines = new ParquetLines(file, declared, selection, limits);
    boolean isOpen = false;
    try {
      lines.prepare(reserve);
      isOpen = true;
      return lines;
    } catch (RuntimeException e) {
      throw Corruption.of(e);
    } catch (StackOverflowError e) {
      throw new IOException("its metadata is nested too deeply", e);
    } finally {
      if (!isOpen) {
        lines.close();
      }
    }
  }

  @Override
  boolean convertNext(JsonGenerator out) throws IOException {
    long next =
        selection == null ? position : selection.positions().nextSetBit(Math.toIntExact(position));
    if (next < 0 || !moveTo(next)) {
      return false;
    }
    position++;
    rowsLeft--;
    out.writeStartObject();
    for (ParquetColumn column : flat) {
      column.writeNext(values, out);
    }
    if (rows != null) {
      rows.read();
      values.writeColumns(builder.getCurrentRecord(), shapes, out);
      // This lets go of the row.
      builder.getRootConverter().start();
    }
    declared.writeFolders(out);
    out.writeEndObject();
    return true;
  }

  /** Opens no row group before that of this row. Returns false if the file has ended. */
  private boolean moveTo(long row) throws IOException {
    while (position + rowsLeft <= row) {
      if (!groups.hasNext()) {
        if (selection != null) {
          throw new IOException("it has fewer rows than its table says");
        }
        return false;
      }
      position += rowsLeft;
      RowGroup group = groups.next();
      rowsLeft = group.getNum_rows();
      if (position + rowsLeft > row) {
        start(group);
      }
    }
    for (; position < row; position++, rowsLeft--) {
      flat.forEach(ParquetColumn::skip);
      if (rows != null) {
        rows.read();
        forgetRow();
      }
    }
    return true;
  }

  @Override
  public void close() throws IOException {
    release();
    file.close();
  }

  /** Nothing is held during a wait, so the footer is read a second time. */
  private void prepare(LongFunction<Runnable> reserve) throws IOException {
    long footerBytes = FOOTER_EXPANSION * seekFooter(file);
    reserved = reserve.apply(footerBytes);
    readFooter();
    List<String> present = columns.getFields().stream().map(Type::getName).toList();
    if (selection == null) {
      declared.begin(present);
    } else {
      declared.beginInTable(present, selection.columns(), selection.deletes());
    }
    long readerBytes = 3L * ParquetColumn.MOST_ENCODED_BYTES;
    for (ColumnDescriptor column : columns.getColumns()) {
      long depth = column.getPath().length;
      readerBytes += COLUMN_BYTES + 32 * depth * depth * (1 + column.getMaxRepetitionLevel());
    }
    limits.checkParquetPages(readerBytes);
    long pageBytes = 0;
    while (groups.hasNext()) {
      pageBytes = Math.max(pageBytes, memoryFor(groups.next()));
    }
    release();
    reserved = reserve.apply(footerBytes + readerBytes + pageBytes);
    readFooter();
  }

  private long memoryFor(RowGroup group) throws IOException {
    long bytes = 0;
    if (group.getNum_rows() > 0) {
      for (ParquetPages pages : pagesOf(group).values()) {
        bytes += pages.memoryNeeded();
      }
    }
    return bytes;
  }

  private boolean isRead(String column, MessageType all) {
    return ParquetValues.standsForAny(column, all, wanted);
  }

  private void release() {
    groups = null;
    columns = null;
    flat.clear();
    rows = null;
    if (reserved != null) {
      reserved.run();
      reserved = null;
    }
  }

  /** Moves to the footer, and returns its length. */
  static int seekFooter(SeekableByteChannel file) throws IOException {
    long end = file.size() - TAIL_BYTES;
    ByteBuffer tail =
        ByteBuffer.wrap(
                Channels.newInputStream(file.position(Math.max(0, end))).readNBytes(TAIL_BYTES))
            .order(ByteOrder.LITTLE_ENDIAN);
    if (end < 0 || tail.getInt(Integer.BYTES) != MAGIC || tail.getInt(0) < 0) {
      throw new IOException("it is cut short, encrypted, or not Parquet");
    }
    file.position(end - tail.getInt(0));
    return tail.getInt(0);
  }

  private void readFooter() throws IOException {
    int length = seekFooter(file);
    long footerStart = file.position();
    FileMetaData stored = ParquetHeaders.footer(file, length);
    if (selection != null) {
      selection.columns().rename(stored);
    }
    simplify(stored.getSchema(), wanted);
    List<RowGroup> blocks = stored.getRow_groups();
    ParquetMetadata footer = withoutGroups(stored);
    MessageType all = footer.getFileMetaData().getSchema();
    columns =
        new MessageType(
            all.getName(),
            all.getFields().stream().filter(field -> isRead(field.getName(), all)).toList());
    if (columns.getFieldCount() == 0 && selection == null) {
      throw new IOException("it has none of the columns " + wanted);
    }
    ParquetValues.checkNamedOnce(columns);
    checkRowCounts(stored.getNum_rows(), blocks, all);
    checkIsOneFile(blocks, footerStart);
    if (declared.isRepeat()) {
      values = new ParquetValues();
    } else {
      Map<String, String> notes = footer.getFileMetaData().getKeyValueMetaData();
      ArrowDurations.check(notes, shapes);
      values = new ParquetValues(notes, selection == null ? declared::warnOfMissing : added -> {});
    }
    groups = blocks.iterator();
  }

  /** Converts a footer, and takes its row groups away. */
  static ParquetMetadata withoutGroups(FileMetaData stored) throws IOException {
    // These may be of newer kinds, and matter only to statistics.
    stored.unsetColumn_orders();
    // The library would keep the path of each chunk for good, in a static map.
    stored.setRow_groups(List.of());
    try {
      return new ParquetMetadataConverter().fromParquetMetadata(stored);
    } catch (IllegalStateException e) {
      throw new IOException("a declared column has a type that is not read: " + e.getMessage(), e);
    }
  }

  /**
   * The last of several files that were joined has a footer whose offsets lead into the first. It
   * leaves at least as many bytes unexplained as come before its own file, so the seam is in those.
   */
  private void checkIsOneFile(List<RowGroup> blocks, long footerStart) throws IOException {
    long end = 0;
    for (RowGroup group : blocks) {
      for (ColumnChunk column : group.getColumns()) {
        ColumnMetaData chunk = column.getMeta_data();
        end = Math.max(end, ParquetPages.startOf(chunk) + chunk.getTotal_compressed_size());
      }
    }
    InputStream in = new BufferedInputStream(Channels.newInputStream(file.position(0)));
    long magics = 0;
    int length = 0;
    for (long at = 0; at < footerStart - end + Integer.BYTES; at++) {
      length = length >>> Byte.SIZE | (int) magics << 24;
      magics = magics >>> Byte.SIZE | (long) in.read() << 56;
      if (magics == ((long) MAGIC << Integer.SIZE | MAGIC)
          && length > 0
          && startsFooter(at + 1 - TAIL_BYTES - Integer.BYTES - length)) {
        throw new IOException("it is several files that were joined. Submit them as they were");
      }
    }
  }

  /** A footer starts with the format's version. A text may look like a seam, but not like both. */
  private boolean startsFooter(long at) throws IOException {
    if (at < Integer.BYTES) {
      return false;
    }
    long before = file.position();
    byte[] start = Channels.newInputStream(file.position(at)).readNBytes(3);
    file.position(before);
    // In Thrift: the first field is the number 1 or 2, and the second is a list.
    return start[0] == 0x15 && (start[1] == 2 || start[1] == 4) && start[2] == 0x19;
  }

  /** A footer has no checksum, but it states the number of rows in three ways, and names twice. */
  private void checkRowCounts(long total, List<RowGroup> blocks, MessageType all)
      throws IOException {
    boolean agree = total == blocks.stream().mapToLong(RowGroup::getNum_rows).sum();
    for (RowGroup group : blocks) {
      agree &= group.getNum_rows() >= 0;
      for (ColumnChunk column : group.getColumns()) {
        ColumnMetaData chunk = column.getMeta_data();
        String[] path = chunk.getPath_in_schema().toArray(String[]::new);
        if (path.length > 0 && isRead(path[0], all) && !columns.containsField(path[0])) {
          throw new IOException("it is corrupt: its schema lacks the column '" + path[0] + "'");
        }
        if (columns.containsPath(path) && columns.getMaxRepetitionLevel(path) == 0) {
          agree &= chunk.getNum_values() == group.getNum_rows();
        }
      }
    }
    if (!agree) {
      throw new IOException("it is corrupt: its footer has several numbers of rows");
    }
  }

  /**
   * Drops the logical types that the library does not know or need, so that none of them fails it.
   * Also limits the depth, since the library keeps tables that grow with its cube.
   */
  static void simplify(List<SchemaElement> schema, List<String> wanted) throws IOException {
    int[] childrenLeft = new int[DEEPEST];
    int depth = 0;
    boolean isWanted = false;
    for (SchemaElement element : schema) {
      while (depth > 0 && childrenLeft[depth - 1]-- <= 0) {
        depth--;
      }
      if (depth == DEEPEST) {
        throw new IOException("its columns are nested over " + DEEPEST + " deep");
      }
      if (depth == 1) {
        isWanted = wanted.stream().anyMatch(element.getName()::equalsIgnoreCase);
      }
      if (element.isSetLogicalType()
          && (!isWanted || element.getLogicalType().getSetField() == null)) {
        element.unsetLogicalType();
      }
      if (!isWanted) {
        element.unsetConverted_type();
        element.unsetPrecision();
        element.unsetScale();
      }
      childrenLeft[depth++] = element.getNum_children();
    }
  }

  private Map<List<String>, ParquetPages> pagesOf(RowGroup group) {
    Map<List<String>, ColumnMetaData> chunks = new HashMap<>();
    for (ColumnChunk chunk : group.getColumns()) {
      chunks.putIfAbsent(chunk.getMeta_data().getPath_in_schema(), chunk.getMeta_data());
    }
    Map<List<String>, ParquetPages> pages = new HashMap<>();
    for (ColumnDescriptor column : columns.getColumns()) {
      List<String> path = List.of(column.getPath());
      pages.put(path, new ParquetPages(file, chunks.get(path), column));
    }
    return pages;
  }

  private void start(RowGroup group) {
    rows = null;
    flat.clear();
    Map<List<String>, ParquetPages> byColumn = pagesOf(group);
    PageReadStore pages =
        new PageReadStore() {
          @Override
          public PageReader getPageReader(ColumnDescriptor column) {
            return byColumn.get(List.of(column.getPath()));
          }

          @Override
          public long getRowCount() {
            return group.getNum_rows();
          }
        };
    List<String> names = columns.getFields().stream().map(Type::getName).toList();
    List<Type> others = new ArrayList<>();
    for (Type column : columns.getFields()) {
      int field = declared.soleFieldOf(column.getName(), names);
      Shape shape = field < 0 ? null : declared.storedShapeOf(field);
      if (shape != null && ParquetColumn.fits(column, shape)) {
        ColumnDescriptor path = columns.getColumnDescription(new String[] {column.getName()});
        flat.add(new ParquetColumn(path, pages.getPageReader(path), field, shape, this));
      } else {
        others.add(column);
      }
    }
    if (!others.isEmpty()) {
      assemble(new MessageType(columns.getName(), others), pages);
    }
  }

  private void assemble(MessageType others, PageReadStore pages) {
    builder = new GroupRecordConverter(others);
    GroupConverter counting =
        new CountingConverter(others, builder.getRootConverter(), this::charge);
    RecordMaterializer<Group> counted =
        new RecordMaterializer<>() {
          @Override
          public Group getCurrentRecord() {
            return builder.getCurrentRecord();
          }

          @Override
          public GroupConverter getRootConverter() {
            return counting;
          }
        };
    rows = new ColumnIOFactory().getColumnIO(others).getRecordReader(pages, counted);
  }
}
