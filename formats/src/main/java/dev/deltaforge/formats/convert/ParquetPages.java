package dev.deltaforge.formats.convert;

import static org.apache.parquet.bytes.BytesUtils.getWidthFromMaxInt;

import com.github.luben.zstd.Zstd;
import dev.deltaforge.formats.stream.StreamCompression;
import io.airlift.compress.snappy.SnappyDecompressor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.util.Arrays;
import java.util.zip.CRC32;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.page.DataPage;
import org.apache.parquet.column.page.DataPageV1;
import org.apache.parquet.column.page.DataPageV2;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageReader;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.PageHeader;
import org.brotli.dec.BrotliInputStream;

/** The pages of one column of one row group, read and decompressed as they are asked for. */
final class ParquetPages implements PageReader {
  private static final int LARGEST_PAGE = 256 << 20;

  private final SeekableByteChannel file;
  private final ColumnMetaData chunk;
  private final ColumnDescriptor column;
  private long position;
  private PageHeader header;
  private byte[] compressed;

  ParquetPages(SeekableByteChannel file, ColumnMetaData chunk, ColumnDescriptor column) {
    this.column = column;
    this.file = file;
    this.chunk = chunk;
    this.position = startOf(chunk);
  }

  @Override
  public long getTotalValueCount() {
    return chunk.getNum_values();
  }

  @Override
  public DictionaryPage readDictionaryPage() {
    advance();
    if (!header.isSetDictionary_page_header()) {
      position = startOf(chunk);
      return null;
    }
    var page = header.getDictionary_page_header();
    return new DictionaryPage(decompress(0), page.getNum_values(), encoding(page.getEncoding()));
  }

  @Override
  public DataPage readPage() {
    // The library would read a value even from a page that has none.
    do {
      advance();
    } while (isEmpty(header));
    try {
      return header.isSetData_page_header() ? firstVersion() : secondVersion();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the most memory that reading the column takes. It reads only the pages' headers. */
  long memoryNeeded() throws IOException {
    // The library refuses this too, but only once it has decoded the dictionary.
    if (chunk.getNum_values() <= 0) {
      throw new IOException("it is corrupt: a column has rows but no values");
    }
    int levels =
        Math.min(1, column.getMaxRepetitionLevel()) + Math.min(1, column.getMaxDefinitionLevel());
    long dictionary = 0;
    long largestStored = 0;
    long last = 0;
    long largestPair = 0;
    file.position(startOf(chunk));
    for (long seen = 0; seen < chunk.getNum_values(); ) {
      PageHeader next = ParquetHeaders.page(file);
      file.position(file.position() + next.getCompressed_page_size());
      if (file.position() > file.size()) {
        throw new IOException("a page is cut short");
      }
      largestStored = Math.max(largestStored, next.getCompressed_page_size());
      long memory = ParquetDecoding.memoryFor(next, levels);
      if (next.isSetDictionary_page_header()) {
        dictionary += memory;
      } else if (!isEmpty(next)) {
        // The library holds on to a page until it has the next.
        largestPair = Math.max(largestPair, last + memory);
        last = memory;
      }
      seen += ParquetDecoding.valuesIn(next);
    }
    return dictionary + largestStored + largestPair;
  }

  private static boolean isEmpty(PageHeader page) {
    return page.isSetData_page_header()
        ? page.getData_page_header().getNum_values() == 0
        : page.isSetData_page_header_v2() && page.getData_page_header_v2().getNum_values() == 0;
  }

  /** Some writers give the offset 0 for a dictionary that is not there. */
  static long startOf(ColumnMetaData chunk) {
    long dictionary = chunk.getDictionary_page_offset();
    long data = chunk.getData_page_offset();
    return dictionary > 0 && dictionary < data ? dictionary : data;
  }

  private DataPage firstVersion() throws IOException {
    DataPageHeader page = header.getData_page_header();
    BytesInput bytes = decompress(0);
    ParquetDecoding decoding = new ParquetDecoding(header);
    ByteBufferInputStream in = bytes.toInputStream();
    decoding.checkLevels(in, page.getRepetition_level_encoding(), column.getMaxRepetitionLevel());
    decoding.checkLevels(in, page.getDefinition_level_encoding(), column.getMaxDefinitionLevel());
    decoding.checkValues(in, page.getEncoding());
    return new DataPageV1(
        bytes,
        page.getNum_values(),
        header.getUncompressed_page_size(),
        null,
        levelEncoding(page.getRepetition_level_encoding()),
        levelEncoding(page.getDefinition_level_encoding()),
        encoding(page.getEncoding()));
  }

  private DataPage secondVersion() throws IOException {
    DataPageHeaderV2 page = header.getData_page_header_v2();
    int split = page.getRepetition_levels_byte_length();
    int levels = split + page.getDefinition_levels_byte_length();
    BytesInput repetitions = BytesInput.from(compressed, 0, split);
    BytesInput definitions = BytesInput.from(compressed, split, levels - split);
    BytesInput values =
        page.isIs_compressed() && levels < compressed.length
            ? decompress(levels)
            : BytesInput.from(compressed, levels, compressed.length - levels);
    ParquetDecoding decoding = new ParquetDecoding(header);
    decoding.checkRuns(
        repetitions.toInputStream(), getWidthFromMaxInt(column.getMaxRepetitionLevel()));
    decoding.checkRuns(
        definitions.toInputStream(), getWidthFromMaxInt(column.getMaxDefinitionLevel()));
    decoding.checkValues(values.toInputStream(), page.getEncoding());
    return DataPageV2.uncompressed(
        page.getNum_rows(),
        page.getNum_nulls(),
        page.getNum_values(),
        repetitions,
        definitions,
        encoding(page.getEncoding()),
        values,
        null);
  }

  private void advance() {
    try {
      header = ParquetHeaders.page(file.position(position));
      if (Math.max(header.getCompressed_page_size(), header.getUncompressed_page_size())
          > LARGEST_PAGE) {
        throw new IOException("a page has over " + (LARGEST_PAGE >> 20) + " MiB");
      }
      // The last page's bytes need not stay while those of this one are allocated.
      compressed = null;
      compressed = new byte[header.getCompressed_page_size()];
      if (Channels.newInputStream(file).readNBytes(compressed, 0, compressed.length)
          < compressed.length) {
        throw new IOException("a page is cut short");
      }
      position = file.position();
      CRC32 crc = new CRC32();
      crc.update(compressed);
      if (header.isSetCrc() && header.getCrc() != (int) crc.getValue()) {
        throw new IOException("a page fails its checksum");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Decompresses what follows the page's first {@code plain} bytes. */
  private BytesInput decompress(int plain) {
    byte[] bytes =
        plain == 0 ? compressed : Arrays.copyOfRange(compressed, plain, compressed.length);
    int size = header.getUncompressed_page_size() - plain;
    try {
      return BytesInput.from(
          switch (chunk.getCodec()) {
            case UNCOMPRESSED -> bytes;
            case SNAPPY -> unsnap(bytes, size);
            case ZSTD -> Zstd.decompress(bytes, size);
            case GZIP ->
                readExactly(
                    StreamCompression.GZIP.decompress(new ByteArrayInputStream(bytes)), size);
            case BROTLI ->
                readExactly(new BrotliInputStream(new ByteArrayInputStream(bytes)), size);
            case LZ4_RAW -> lz4().decompress(bytes, size);
            case LZ4 -> olderLz4(bytes, size);
            default ->
                throw new IOException(
                    chunk.getCodec() + " compression is not read. Use Snappy or zstd");
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Snappy's native library would stay broken if it once found no room to be unpacked. */
  private static byte[] unsnap(byte[] bytes, int size) throws IOException {
    if (SnappyDecompressor.getUncompressedLength(bytes, 0) != size) {
      throw new IOException("a page is corrupt");
    }
    byte[] page = new byte[size];
    new SnappyDecompressor().decompress(bytes, 0, bytes.length, page, 0, size);
    return page;
  }

  /** Hadoop puts two lengths before each block, but fastparquet writes one bare block. */
  private static byte[] olderLz4(byte[] bytes, int size) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    byte[] page = new byte[size];
    int filled = 0;
    try {
      while (in.hasRemaining()) {
        for (int end = filled + in.getInt(); filled < end; ) {
          int stored = in.getInt();
          filled += lz4().decompress(bytes, in.position(), stored, page, filled);
          in.position(in.position() + stored);
        }
      }
    } catch (RuntimeException unframed) {
      filled = -1;
    }
    if (filled != size && lz4().decompress(bytes, page) != size) {
      throw new UncheckedIOException(new IOException("a page is corrupt"));
    }
    return page;
  }

  private static LZ4SafeDecompressor lz4() {
    return LZ4Factory.fastestInstance().safeDecompressor();
  }

  private static byte[] readExactly(InputStream in, int size) throws IOException {
    try (in) {
      byte[] page = new byte[size];
      // One more than there is, to reach the checksum.
      if (in.readNBytes(page, 0, size) < size || in.read() >= 0) {
        throw new IOException("a page is corrupt");
      }
      return page;
    }
  }

  /** Some writers name any encoding for levels that a column does not have. */
  private static Encoding levelEncoding(org.apache.parquet.format.Encoding stored) {
    return stored == org.apache.parquet.format.Encoding.BIT_PACKED
        ? encoding(stored)
        : Encoding.RLE;
  }

  private static Encoding encoding(org.apache.parquet.format.Encoding stored) {
    return Encoding.valueOf(stored.name());
  }
}
