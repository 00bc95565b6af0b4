package dev.deltaforge.formats.convert;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import shaded.parquet.org.apache.thrift.TBase;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;

/** Reads Parquet's metadata. The library's own methods allocate whatever a length claims. */
final class ParquetHeaders {
  private static final int LONGEST_STATISTIC = 4 << 20;
  private static final int BUFFER_BYTES = 256;

  private ParquetHeaders() {}

  /** Reads the footer at the file's position. */
  static FileMetaData footer(SeekableByteChannel file, int bytes) throws IOException {
    return read(new FileMetaData(), new BufferedInputStream(Channels.newInputStream(file)), bytes);
  }

  /** Reads the header at the file's position, and moves just past it. */
  static PageHeader page(SeekableByteChannel file) throws IOException {
    var in =
        new BufferedInputStream(Channels.newInputStream(file), BUFFER_BYTES) {
          int unread() {
            return count - pos;
          }
        };
    PageHeader header = read(new PageHeader(), in, Math.min(LONGEST_STATISTIC, file.size()));
    file.position(file.position() - in.unread());
    int kinds = header.isSetDictionary_page_header() ? 1 : 0;
    // Nothing reads the statistics, and each column would hold its own without a charge.
    if (header.isSetData_page_header()) {
      header.getData_page_header().unsetStatistics();
      kinds++;
    }
    if (header.isSetData_page_header_v2()) {
      header.getData_page_header_v2().unsetStatistics();
      kinds++;
    }
    if (kinds > 1
        || header.getCompressed_page_size() < 0
        || header.getUncompressed_page_size() < 0) {
      throw new IOException("a page is corrupt");
    }
    return header;
  }

  private static <T extends TBase<?, ?>> T read(T empty, InputStream in, long longest)
      throws IOException {
    try {
      empty.read(new TCompactProtocol(new TIOStreamTransport(in), longest, longest));
      return empty;
    } catch (TException e) {
      throw new IOException(
          "it is corrupt, or has a newer encoding than is read (%s)".formatted(e.getMessage()), e);
    }
  }
}
