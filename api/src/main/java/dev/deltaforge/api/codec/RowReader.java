package dev.deltaforge.api.codec;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.UUID;

/** Reads what a {@link RowWriter} wrote. It trusts the bytes, which checksums guard. */
public final class RowReader {
  private byte[] bytes = {};
  private int position;
  private int inversion;
  private Utf8Decoder decoder;

  /** Starts to read {@code source} at {@code from}. */
  public RowReader reset(byte[] source, int from) {
    bytes = source;
    position = from;
    inversion = 0;
    return this;
  }

  /** Returns the index of the next byte. */
  public int position() {
    return position;
  }

  /** Starts, or stops, reading bits inverted. */
  public void invert() {
    inversion ^= 0xFF;
  }

  /** Reads a byte, unsigned. */
  public int readByte() {
    return (bytes[position++] & 0xFF) ^ inversion;
  }

  /** Reads a boolean. */
  public boolean readBoolean() {
    return readByte() != 0;
  }

  /** Reads a long. */
  public long readLong() {
    int first = readByte();
    if (first < 0x08) {
      int size = 0x08 - first;
      return readFixed(size) | (size == 8 ? 0 : -1L << (8 * size));
    }
    return first < 0xF8 ? first - 0x08 : readFixed(first - 0xF7);
  }

  /** Reads up to eight bytes, high to low, unsigned. */
  public long readFixed(int size) {
    if (size > 0 && position <= bytes.length - Long.BYTES) {
      long word = Bytes.highFirstAt(bytes, position) ^ (byte) inversion;
      position += size;
      return word >>> (Long.SIZE - Byte.SIZE * size);
    }
    long value = 0;
    for (int i = 0; i < size; i++) {
      value = value << 8 | readByte();
    }
    return value;
  }

  /** Reads a double. */
  public double readDouble() {
    long bits = readFixed(8);
    return Double.longBitsToDouble(bits < 0 ? bits ^ Long.MIN_VALUE : ~bits);
  }

  /** Reads a float. */
  public float readFloat() {
    int bits = (int) readFixed(4);
    return Float.intBitsToFloat(bits < 0 ? bits ^ Integer.MIN_VALUE : ~bits);
  }

  /** Reads a date. */
  public LocalDate readDate() {
    return LocalDate.ofEpochDay(readLong());
  }

  /** Reads an instant. */
  public Instant readInstant() {
    return Instant.ofEpochSecond(readLong(), readLong());
  }

  /** Reads a UUID. */
  public UUID readUuid() {
    position++;
    return new UUID(readFixed(8), readFixed(8));
  }

  /** Reads a {@code byte[]} into an array that nothing else refers to. */
  public byte[] readBinary() {
    position++;
    RowWriter plain = new RowWriter();
    readUtf8(plain);
    return plain.toArray();
  }

  /** Moves past a {@code byte[]}. */
  public void skipBinary() {
    position++;
    skipString();
  }

  /** Reads a decimal. */
  public BigDecimal readDecimal() {
    return Decimals.read(this);
  }

  /** Reads a string. */
  public String readString() {
    if (inversion == 0) {
      int start = position;
      int end = Bytes.indexOfZeroOrOne(bytes, start, bytes.length);
      if (bytes[end] == 0) {
        position = end + 1;
        return decode(start, end);
      }
    }
    RowWriter utf8 = new RowWriter();
    readUtf8(utf8);
    return new String(utf8.bytes(), 0, utf8.length(), StandardCharsets.UTF_8);
  }

  /** Reads a string without decoding it. */
  Utf8 readText() {
    if (inversion == 0) {
      int start = position;
      int end = Bytes.indexOfZeroOrOne(bytes, start, bytes.length);
      if (bytes[end] == 0) {
        position = end + 1;
        return new Utf8(Arrays.copyOfRange(bytes, start, end));
      }
    }
    RowWriter utf8 = new RowWriter();
    readUtf8(utf8);
    return new Utf8(utf8.toArray());
  }

  /** Reads a string, and appends it to {@code utf8} as plain UTF-8. */
  public void readUtf8(RowWriter utf8) {
    if (inversion == 0) {
      int end = Bytes.indexOfZeroOrOne(bytes, position, bytes.length);
      utf8.writeBytes(bytes, position, end);
      position = end;
    }
    for (int next = readByte(); next != 0; next = readByte()) {
      utf8.writeByte(next == 1 ? readByte() - 1 : next);
    }
  }

  /** Moves past a string. */
  public void skipString() {
    position = Bytes.indexOf(bytes, position, bytes.length, inversion) + 1;
  }

  private String decode(int start, int end) {
    if (end - start < Utf8Decoder.SHORTEST || end - start > Utf8Decoder.LONGEST) {
      return new String(bytes, start, end - start, StandardCharsets.UTF_8);
    }
    if (decoder == null) {
      decoder = new Utf8Decoder();
    }
    return decoder.decode(bytes, start, end);
  }

  void moveTo(int index) {
    position = index;
  }

  /** Appends what was read since {@code start}, as {@link #readByte} would give it. */
  void copyFrom(int start, RowWriter out) {
    int copyStart = out.length();
    out.writeBytes(bytes, start, position);
    if (inversion != 0) {
      out.invertFrom(copyStart);
    }
  }
}
