package dev.deltaforge.zset;

import java.util.zip.CRC32C;

/** The CRC32C of bytes that are all in memory. */
public final class Checksums {
  private Checksums() {}

  public static int of(byte[] bytes) {
    return of(bytes, 0, bytes.length);
  }

  public static int of(byte[] bytes, int offset, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, offset, length);
    return (int) crc.getValue();
  }

  /**
   * Returns the checksum of the first bytes of {@code head}, followed by a range of {@code rest}.
   */
  public static int of(byte[] head, int headLength, byte[] rest, int offset, int length) {
    CRC32C crc = new CRC32C();
    crc.update(head, 0, headLength);
    crc.update(rest, offset, length);
    return (int) crc.getValue();
  }
}
