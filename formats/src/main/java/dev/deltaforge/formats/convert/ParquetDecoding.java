package dev.deltaforge.formats.convert;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.column.values.delta.DeltaBinaryPackingValuesReader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;

/**
 * Bounds the arrays with which the library decodes one page. It sizes them by numbers inside the
 * page, before it reads what they count. So those numbers are held against the page's header first,
 * by which the memory was reserved.
 */
final class ParquetDecoding {
  /** Writers pad their last run or block. */
  private static final int PADDING_VALUES = 8 << 10;

  private static final int DICTIONARY_ENTRY_BYTES = 48;

  private final long values;
  private final long pageBytes;

  ParquetDecoding(PageHeader header) {
    values = valuesIn(header);
    pageBytes = header.getUncompressed_page_size();
  }

  /** Returns how many values a data page has, nulls included. */
  static long valuesIn(PageHeader header) {
    if (header.isSetData_page_header()) {
      return Math.max(0, header.getData_page_header().getNum_values());
    }
    return header.isSetData_page_header_v2()
        ? Math.max(0, header.getData_page_header_v2().getNum_values())
        : 0;
  }

  /** Returns the most that a page takes once it is decompressed, with the arrays that decode it. */
  static long memoryFor(PageHeader header, int arraysOfRuns) throws IOException {
    long bytes = header.getUncompressed_page_size();
    if (header.isSetDictionary_page_header()) {
      long entries = header.getDictionary_page_header().getNum_values();
      if (entries < 0 || entries > bytes) {
        throw new IOException("a dictionary is corrupt");
      }
      return bytes + Math.min(DICTIONARY_ENTRY_BYTES * entries, 12 * bytes);
    }
    ParquetDecoding page = new ParquetDecoding(header);
    Encoding encoding = encodingOf(header);
    if (encoding.name().startsWith("DELTA")) {
      bytes +=
          (encoding == Encoding.DELTA_BYTE_ARRAY ? 2 : 1)
              * Long.BYTES
              * (page.values + 2 * PADDING_VALUES);
    }
    return bytes
        + (arraysOfRuns + (encoding == Encoding.PLAIN ? 0 : 1)) * Integer.BYTES * page.longestRun();
  }

  private static Encoding encodingOf(PageHeader header) throws IOException {
    if (header.isSetData_page_header()) {
      return header.getData_page_header().getEncoding();
    } else if (header.isSetData_page_header_v2()) {
      return header.getData_page_header_v2().getEncoding();
    }
    throw new IOException("a page is of an unknown kind");
  }

  /** Checks the levels with which a page of the first version starts, and moves past them. */
  void checkLevels(ByteBufferInputStream in, Encoding encoding, int maxLevel) throws IOException {
    int width = BytesUtils.getWidthFromMaxInt(maxLevel);
    if (width > 0 && encoding == Encoding.RLE) {
      checkRuns(in.sliceStream(BytesUtils.readIntLittleEndian(in)), width);
    } else if (width > 0) {
      require(encoding == Encoding.BIT_PACKED);
      in.skipFully(Math.min(in.available(), (values * width + 7) / 8));
    }
  }

  /** Checks the rest of a page. */
  void checkValues(ByteBufferInputStream in, Encoding encoding) throws IOException {
    if (in.available() == 0) {
      return;
    }
    switch (encoding) {
      case PLAIN_DICTIONARY, RLE_DICTIONARY -> checkRuns(in, in.read());
      case RLE -> checkRuns(in.sliceStream(BytesUtils.readIntLittleEndian(in)), 1);
      case DELTA_BINARY_PACKED, DELTA_LENGTH_BYTE_ARRAY -> checkDeltas(in.slice(in.available()));
      case DELTA_BYTE_ARRAY -> {
        ByteBuffer rest = in.slice(in.available());
        long count = checkDeltas(rest);
        ByteBufferInputStream prefixesFirst = ByteBufferInputStream.wrap(rest.duplicate());
        var prefixes = new DeltaBinaryPackingValuesReader();
        prefixes.initFromPage((int) values, prefixesFirst);
        for (long i = 0; i < count; i++) {
          require(prefixes.readInteger() <= pageBytes);
        }
        checkDeltas(prefixesFirst.slice(prefixesFirst.available()));
      }
      default -> {}
    }
  }

  /**
   * Checks the hybrid of repeated and bit-packed runs. Whatever else is wrong, the library finds.
   */
  void checkRuns(ByteBufferInputStream in, int width) throws IOException {
    // The library takes a run of no values for an endless one.
    for (long seen = 0; seen < values && in.available() > 0; ) {
      int header = BytesUtils.readUnsignedVarInt(in);
      boolean isPacked = (header & 1) == 1;
      long count = isPacked ? 8L * (header >>> 1) : header >>> 1;
      require(!isPacked || count <= longestRun());
      if (count == 0) {
        return;
      }
      seen += count;
      in.skipFully(Math.min(in.available(), isPacked ? count / 8 * width : (width + 7) / 8));
    }
  }

  /** Returns how many values the header of some deltas counts. */
  private long checkDeltas(ByteBuffer deltas) throws IOException {
    ByteBufferInputStream in = ByteBufferInputStream.wrap(deltas.duplicate());
    long block = Integer.toUnsignedLong(BytesUtils.readUnsignedVarInt(in));
    long miniBlocks = Integer.toUnsignedLong(BytesUtils.readUnsignedVarInt(in));
    long count = Integer.toUnsignedLong(BytesUtils.readUnsignedVarInt(in));
    require(block <= PADDING_VALUES && miniBlocks <= block && count <= values);
    return count;
  }

  /** A packed value takes a bit at least, unless a writer packs values of no bits. */
  private long longestRun() {
    return Math.min(values, Math.max(8 * pageBytes, 1 << 20)) + PADDING_VALUES;
  }

  private static void require(boolean isSound) throws IOException {
    if (!isSound) {
      throw new IOException("a page is corrupt");
    }
  }
}
