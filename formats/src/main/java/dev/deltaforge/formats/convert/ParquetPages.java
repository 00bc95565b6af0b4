package dev.deltaforge.formats.convert;

import com.github.luben.zstd.Zstd;
import dev.deltaforge.formats.stream.StreamCompression;
import io.airlift.compress.snappy.SnappyDecompressor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.util.Arrays;
import java.util.zip.CRC32;
import net.jpountz.lz4.LZ4Factory;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.page.DataPage;
import org.apache.parquet.column.page.DataPageV1;
import org.apache.parquet.column.page.DataPageV2;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageReader;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;

/** The pages of one column of one row group, read and decompressed as they are asked for. */
final class ParquetPages implements PageReader {
  private static final int LARGEST_PAGE = 256 << 20;

  private final SeekableByteChannel file;
  private final ColumnChunkMetaData chunk;
  private long position;
  private PageHeader header;
  private byte[] compressed;

  ParquetPages(SeekableByteChannel file, ColumnChunkMetaData chunk) {
    this.file = file;
    this.chunk = chunk;
    this.position = chunk.getStartingPos();
  }

  @Override
  public long getTotalValueCount() {
    return chunk.getValueCount();
  }

  @Override
  public DictionaryPage readDictionaryPage() {
    advance();
    if (!header.isSetDictionary_page_header()) {
      position = chunk.getStartingPos();
      return null;
    }
    var page = header.getDictionary_page_header();
    return new DictionaryPage(decompress(0), page.getNum_values(), encoding(page.getEncoding()));
  }

  @Override
  public DataPage readPage() {
    advance();
    if (header.isSetData_page_header()) {
      DataPageHeader page = header.getData_page_header();
      return new DataPageV1(
          decompress(0),
          page.getNum_values(),
          header.getUncompressed_page_size(),
          null,
          encoding(page.getRepetition_level_encoding()),
          encoding(page.getDefinition_level_encoding()),
          encoding(page.getEncoding()));
    }
    DataPageHeaderV2 page = header.getData_page_header_v2();
    int repetitions = page.getRepetition_levels_byte_length();
    int levels = repetitions + page.getDefinition_levels_byte_length();
    return DataPageV2.uncompressed(
        page.getNum_rows(),
        page.getNum_nulls(),
        page.getNum_values(),
        BytesInput.from(compressed, 0, repetitions),
        BytesInput.from(compressed, repetitions, levels - repetitions),
        encoding(page.getEncoding()),
        page.isIs_compressed() && levels < compressed.length
            ? decompress(levels)
            : BytesInput.from(compressed, levels, compressed.length - levels),
        null);
  }

  private void advance() {
    try {
      header = Util.readPageHeader(Channels.newInputStream(file.position(position)));
      if (Math.max(header.getCompressed_page_size(), header.getUncompressed_page_size())
          > LARGEST_PAGE) {
        throw new IOException("a page has over " + (LARGEST_PAGE >> 20) + " MiB");
      }
      compressed = Channels.newInputStream(file).readNBytes(header.getCompressed_page_size());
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
            case GZIP -> gunzip(bytes, size);
            case LZ4_RAW -> LZ4Factory.fastestInstance().safeDecompressor().decompress(bytes, size);
            default -> throw new IOException(chunk.getCodec() + " compression is not supported");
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

  private static byte[] gunzip(byte[] bytes, int size) throws IOException {
    try (InputStream in = StreamCompression.GZIP.decompress(new ByteArrayInputStream(bytes))) {
      // One more than there is, to reach the checksum.
      return in.readNBytes(size + 1);
    }
  }

  private static Encoding encoding(org.apache.parquet.format.Encoding stored) {
    return Encoding.valueOf(stored.name());
  }
}
