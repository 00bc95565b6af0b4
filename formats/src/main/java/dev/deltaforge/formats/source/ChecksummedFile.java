package dev.deltaforge.formats.source;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.SeekableByteChannel;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/**
 * One reading of a file, which computes a checksum of its decompressed bytes on the way. The two
 * CRCs have different polynomials, so together they have 64 bits, and the processor computes both.
 */
public final class ChecksummedFile implements FileSource {
  private static final long serialVersionUID = 1;

  private final FileSource file;
  private final transient CRC32 first = new CRC32();
  private final transient CRC32C second = new CRC32C();
  private boolean isRead;

  public ChecksummedFile(FileSource file) {
    this.file = file;
  }

  /** Returns the checksum of a parsed file. A file that was not parsed in order is read again. */
  public String checksum() throws IOException {
    if (!isRead) {
      try (InputStream in = decompress()) {
        in.transferTo(OutputStream.nullOutputStream());
      }
    }
    return Long.toHexString(first.getValue() << 32 | second.getValue());
  }

  @Override
  public InputStream decompress() throws IOException {
    isRead = true;
    first.reset();
    second.reset();
    return new CheckedInputStream(new CheckedInputStream(file.decompress(), first), second);
  }

  @Override
  public String name() {
    return file.name();
  }

  @Override
  public long size() {
    return file.size();
  }

  @Override
  public InputStream open() throws IOException {
    return file.open();
  }

  @Override
  public SeekableByteChannel openSeekable(InputStream in) throws IOException {
    isRead = false;
    return file.openSeekable(in);
  }
}
