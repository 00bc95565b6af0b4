package dev.deltaforge.api.codec;

/** Checks UTF-8 as RFC 3629 does: no overlong forms, no surrogates, and nothing above U+10FFFF. */
public final class Utf8Validator {
  private Utf8Validator() {}

  /** Returns whether all of the array is valid. */
  public static boolean isValid(byte[] text) {
    for (int at = 0, length; at < text.length; at += length) {
      at = text[at] < 0 ? at : Bytes.indexOfNonAscii(text, at, text.length - 1);
      length = text[at] >= 0 ? 1 : sequenceLength(text, at);
      if (length == 0) {
        return false;
      }
    }
    return true;
  }

  /** Returns the length of the sequence that starts with this byte above ASCII, or 0 if invalid. */
  public static int sequenceLength(byte[] bytes, int at) {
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
