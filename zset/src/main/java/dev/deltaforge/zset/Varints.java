package dev.deltaforge.zset;

import dev.deltaforge.api.codec.RowWriter;

/** Reads and writes numbers of seven bits a byte, low bits first. */
public final class Varints {
  public byte[] bytes;
  public int position;

  public static void write(RowWriter out, long value) {
    long rest = value;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      out.writeByte((int) rest | 0x80);
    }
    out.writeByte((int) rest);
  }

  /** Appends a row that shares its first bytes with the row before it. */
  public static void writeRow(
      RowWriter out, byte[] bytes, int offset, int length, int shared, long weight) {
    int size = length - shared;
    long zigzag = weight << 1 ^ weight >> 63;
    byte[] into = out.bytes();
    int at = out.length();
    // For most rows each of the three numbers takes one byte, so one check for room is enough.
    if ((shared | size | zigzag) >>> 7 == 0 && size + 3 <= into.length - at) {
      into[at] = (byte) shared;
      into[at + 1] = (byte) size;
      Words.append(bytes, offset + shared, into, at + 2, size);
      into[at + 2 + size] = (byte) zigzag;
      out.truncate(at + size + 3);
      return;
    }
    write(out, shared);
    write(out, size);
    out.writeBytes(bytes, offset + shared, offset + length);
    write(out, zigzag);
  }

  public int readInt() {
    int first = bytes[position];
    if (first < 0) {
      return (int) readLong();
    }
    position++;
    return first;
  }

  public long readLong() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = bytes[position++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  /** Reads a row's weight. */
  public long readSigned() {
    long zigzag = readLong();
    return zigzag >>> 1 ^ -(zigzag & 1);
  }

  void skip() {
    while (bytes[position++] < 0) {
      // The last byte of a number is the first without its high bit.
    }
  }
}
