package dev.deltaforge.store.log;

import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.zset.Checksums;
import dev.deltaforge.zset.io.FileIO;
import dev.deltaforge.zset.io.OpenFile;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A checksummed file of two sections: a small summary, and a body that is read only when needed.
 *
 * <pre>
 * file    = header, summary, body
 * header  = "DFLG", format (4 bytes), number (8), writer (8), two section sizes (4 each), CRC32C (4)
 * section = bytes, CRC32C (4)
 * </pre>
 */
public final class EntryFile implements AutoCloseable {
  private static final int MAGIC = 0x44464C47;

  /** The format that is written. docs/internals/format.md says what each earlier one lacks. */
  static final int FORMAT = 9;

  private static final int OLDEST_FORMAT = 1;
  private static final int HEADER = 32;
  private static final int CHECKSUM = Integer.BYTES;

  private final String path;
  private final OpenFile file;
  private final int format;
  private final long writer;
  private final int summarySize;
  private final int bodySize;

  /** Opens the file, which must have been written as entry {@code number}. */
  public EntryFile(FileIO files, String path, long number) {
    this.path = path;
    this.file = files.open(path);
    try {
      ByteBuffer header = ByteBuffer.wrap(section(0, HEADER));
      int magic = header.getInt();
      format = header.getInt();
      check(magic, header.getLong(), number);
      writer = header.getLong();
      summarySize = header.getInt();
      bodySize = header.getInt();
    } catch (RuntimeException e) {
      file.close();
      throw e;
    }
  }

  /** Returns the bytes of a file. {@code writer} tells it from any other with that number. */
  public static byte[] encode(long number, long writer, byte[] summary, byte[] body) {
    return encode(FORMAT, number, writer, summary, body);
  }

  /** As the other {@code encode}, for sections that the release of this format can read too. */
  public static byte[] encode(int format, long number, long writer, byte[] summary, byte[] body) {

    ByteBuffer header = ByteBuffer.allocate(HEADER);
    header.putInt(MAGIC).putInt(format).putLong(number).putLong(writer);
    header.putInt(summary.length).putInt(body.length);
    ByteBuffer out = ByteBuffer.allocate(HEADER + summary.length + body.length + 3 * CHECKSUM);
    for (byte[] section : new byte[][] {header.array(), summary, body}) {
      out.put(section).putInt(checksum(section, section.length));
    }
    return out.array();
  }

  /** Returns the bytes with which every entry begins. */
  static byte[] start() {
    return ByteBuffer.allocate(Integer.BYTES).putInt(MAGIC).array();
  }

  public byte[] summary() {
    return section(HEADER + CHECKSUM, summarySize);
  }

  public byte[] body() {
    return section(HEADER + 2L * CHECKSUM + summarySize, bodySize);
  }

  /** Returns whether an earlier release wrote it. */
  public boolean hasEarlierFormat() {
    return format < FORMAT;
  }

  public int format() {
    return format;
  }

  /** Returns the random number that tells this entry from any other with its number. */
  public long writer() {
    return writer;
  }

  @Override
  public void close() {
    file.close();
  }

  private void check(int magic, long number, long expected) {
    if (magic == MAGIC && (format < OLDEST_FORMAT || format > FORMAT)) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "%s has format %d, and this DeltaForge reads formats %d to %d. Use the release that wrote it."
              .formatted(path, format, OLDEST_FORMAT, FORMAT));
    }
    if (magic != MAGIC || number != expected) {
      throw new DamagedFileException(path, "it does not hold entry " + expected);
    }
  }

  private byte[] section(long offset, int size) {
    byte[] bytes = new byte[size + CHECKSUM];
    for (boolean retried = false; ; retried = true) {
      file.read(offset, bytes, 0, bytes.length);
      if (ByteBuffer.wrap(bytes).getInt(size) == checksum(bytes, size)) {
        return Arrays.copyOf(bytes, size);
      }
      if (retried || !file.distrust()) {
        throw new DamagedFileException(
            path, "the section at byte " + offset + " fails its checksum");
      }
    }
  }

  private static int checksum(byte[] bytes, int size) {
    return Checksums.of(bytes, 0, size);
  }
}
