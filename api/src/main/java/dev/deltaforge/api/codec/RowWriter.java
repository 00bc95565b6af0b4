package dev.deltaforge.api.codec;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.UUID;

/** A growing array of encoded values. The layout of each is given where it is written. */
public final class RowWriter {
  /** The longs from 0 up to this bound take one byte. */
  static final int SMALL_LONGS = 0xF8 - 0x08;

  /** Up to this length, a loop over a string's characters beats a bulk copy and a scan. */
  private static final int SHORT_STRING = 64;

  /**
   * Precedes bytes that could be anything. No value may start with {@code FF FF}, which marks the
   * schema version of a stored record.
   */
  private static final int RAW = 0x02;

  private static final int LONG_VALUE = 4 << 10;

  private byte[] bytes = new byte[256];
  private int length;

  /** Null if nobody listens. */
  RecordListener listener;

  /** Hears of each record that is written, also of one inside another. */
  public interface RecordListener {
    /** Is called when the bytes of {@code out} from {@code start} on are this record. */
    void wrote(Object record, RowWriter out, int start);
  }

  /** Tells a listener of the records that are written from now on. Null stands for none. */
  public RowWriter telling(RecordListener newListener) {
    listener = newListener;
    return this;
  }

  /** Returns the array whose first {@link #length} bytes are written. A write may replace it. */
  public byte[] bytes() {
    return bytes;
  }

  /** Returns how many bytes are written. */
  public int length() {
    return length;
  }

  /** Counts only the first {@code kept} bytes, which may have been put into {@link #bytes}. */
  public RowWriter truncate(int kept) {
    length = kept;
    return this;
  }

  /** Returns a copy of what is written. */
  public byte[] toArray() {
    return Arrays.copyOf(bytes, length);
  }

  /** Appends the low eight bits of {@code value}. */
  public void writeByte(int value) {
    reserve(1);
    bytes[length++] = (byte) value;
  }

  /** Appends bytes that are already encoded. */
  public void writeBytes(byte[] source, int from, int to) {
    reserve(to - from);
    System.arraycopy(source, from, bytes, length, to - from);
    length += to - from;
  }

  /** Appends 0 or 1. */
  public void writeBoolean(boolean value) {
    writeByte(value ? 1 : 0);
  }

  /**
   * Appends a small number as one byte from 0x08 to 0xF7. Any other is a byte for its sign and its
   * size n (0x08 - n if negative, else 0xF7 + n), then its n low bytes, high to low.
   */
  public void writeLong(long value) {
    if (value >= 0 && value < SMALL_LONGS) {
      writeByte(0x08 + (int) value);
      return;
    }
    int size = Math.max(1, 8 - Long.numberOfLeadingZeros(value < 0 ? ~value : value) / 8);
    writeByte(value < 0 ? 0x08 - size : 0xF7 + size);
    writeFixed(value, size);
  }

  /** Appends the {@code size} low bytes of {@code value}, high to low. */
  public void writeFixed(long value, int size) {
    reserve(size);
    for (int shift = 8 * (size - 1); shift >= 0; shift -= 8) {
      bytes[length++] = (byte) (value >> shift);
    }
  }

  /** Appends eight bytes that sort as {@link Double#compare} does. */
  public void writeDouble(double value) {
    long bits = Double.doubleToLongBits(value);
    writeFixed(bits < 0 ? ~bits : bits ^ Long.MIN_VALUE, 8);
  }

  /** Appends four bytes that sort as {@link Float#compare} does. */
  public void writeFloat(float value) {
    int bits = Float.floatToIntBits(value);
    writeFixed(bits < 0 ? ~bits : bits ^ Integer.MIN_VALUE, 4);
  }

  /** Appends the days since 1970 as a long. */
  public void writeDate(LocalDate value) {
    writeLong(value.toEpochDay());
  }

  /** Appends the seconds since 1970, and then the nanoseconds, as two longs. */
  public void writeInstant(Instant value) {
    writeLong(value.getEpochSecond());
    writeLong(value.getNano());
  }

  /**
   * Appends {@link #RAW} and 16 bytes. They sort as the text does, unlike {@link UUID#compareTo}.
   */
  public void writeUuid(UUID value) {
    writeByte(RAW);
    writeFixed(value.getMostSignificantBits(), 8);
    writeFixed(value.getLeastSignificantBits(), 8);
  }

  /** Appends {@link #RAW}, and then the bytes, escaped and ended as those of a string are. */
  public void writeBinary(byte[] value) {
    writeByte(RAW);
    writeUtf8(value, 0, value.length);
  }

  /** Appends a decimal with its scale, as {@code Decimals} lays it out. */
  public void writeDecimal(BigDecimal value) {
    Decimals.write(this, value, /* keepScale= */ true);
  }

  /** Appends UTF-8 in which 0x00 is 0x01 0x01 and 0x01 is 0x01 0x02, then a 0x00. */
  public void writeString(String value) {
    int size = value.length();
    if (size <= SHORT_STRING) {
      reserve(size + 1);
      byte[] target = bytes;
      int start = length;
      int i = 0;
      for (char c; i < size && (c = value.charAt(i)) > 1 && c < 0x80; i++) {
        target[start + i] = (byte) c;
      }
      if (i == size) {
        target[start + size] = 0;
        length = start + size + 1;
        return;
      }
    }
    byte[] utf8 = utf8Of(value);
    writeUtf8(utf8, 0, utf8.length);
  }

  static byte[] utf8Of(String value) {
    byte[] utf8 = value.getBytes(StandardCharsets.UTF_8);
    // The JDK turns an unpaired surrogate into '?', which must not pass for the real one.
    if (Bytes.indexOf(utf8, 0, utf8.length, '?') < utf8.length && hasSurrogate(value)) {
      return mendSurrogates(value).getBytes(StandardCharsets.UTF_8);
    }
    return utf8;
  }

  /** Appends a string that is given as valid UTF-8. */
  public void writeUtf8(byte[] utf8, int from, int to) {
    int start = from;
    for (int low; (low = Bytes.indexOfZeroOrOne(utf8, start, to)) < to; start = low + 1) {
      writeBytes(utf8, start, low);
      writeByte(1);
      writeByte(utf8[low] + 1);
    }
    writeBytes(utf8, start, to);
    writeByte(0);
  }

  /** Inverts every bit written at or after {@code start}. */
  public void invertFrom(int start) {
    for (int i = start; i < length; i++) {
      bytes[i] = (byte) ~bytes[i];
    }
  }

  void reserve(int more) {
    if (more > bytes.length - length) {
      int needed = Math.addExact(length, more);
      // The few bytes that end a long value should not have it copied to a still larger array.
      int ample = more > LONG_VALUE ? needed + 256 : 0;
      bytes = Arrays.copyOf(bytes, Math.max(Math.max(needed, ample), length + length / 2));
    }
  }

  private static boolean hasSurrogate(String value) {
    for (int i = 0; i < value.length(); i++) {
      if (Character.isSurrogate(value.charAt(i))) {
        return true;
      }
    }
    return false;
  }

  private static String mendSurrogates(String value) {
    StringBuilder mended = new StringBuilder(value.length());
    value
        .codePoints()
        .map(c -> Character.getType(c) == Character.SURROGATE ? 0xFFFD : c)
        .forEach(mended::appendCodePoint);
    return mended.toString();
  }
}
