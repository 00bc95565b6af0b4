package dev.deltaforge.formats.json;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Checks UTF-8 as RFC 3629 does: no overlong forms, no surrogates, and nothing above U+10FFFF. */
public final class Utf8Validator {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long HIGH_BITS = 0x8080808080808080L;

  private Utf8Validator() {}

  public static boolean isValid(byte[] text) {
    for (int at = 0, length; at < text.length; at += length) {
      while (at + Long.BYTES < text.length && ((long) LONGS.get(text, at) & HIGH_BITS) == 0) {
        at += Long.BYTES;
      }
      length = text[at] >= 0 ? 1 : sequenceLength(text, at);
      if (length == 0) {
        return false;
      }
    }
    return true;
  }

  /** Returns the length of the sequence that starts with this byte above ASCII, or 0 if invalid. */
  static int sequenceLength(byte[] bytes, int at) {
    int lead = bytes[at] & 0xFF;
    int length = lead < 0xE0 ? 2 : lead < 0xF0 ? 3 : 4;
    if (lead < 0xC2 || lead > 0xF4 || length > bytes.length - at) {
      return 0;
    }
    int second = bytes[at + 1] & 0xFF;
    int lowest = lead == 0xE0 ? 0xA0 : lead == 0xF0 ? 0x90 : 0x80;
    int highest = lead == 0xED ? 0x9F : lead == 0xF4 ? 0x8F : 0xBF;
    boolean isValid =
        second >= lowest
            && second <= highest
            && (length < 3 || (bytes[at + 2] & 0xC0) == 0x80)
            && (length < 4 || (bytes[at + 3] & 0xC0) == 0x80);
    return isValid ? length : 0;
  }
}
