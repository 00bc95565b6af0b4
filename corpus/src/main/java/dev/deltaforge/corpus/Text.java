package dev.deltaforge.corpus;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;

/** A growing buffer of JSON Lines. */
final class Text {
  private byte[] bytes = new byte[1 << 12];
  private int length;

  int length() {
    return length;
  }

  /** Appends JSON as it is. */
  Text raw(String json) {
    return raw(json.getBytes(UTF_8));
  }

  /** Appends UTF-8 as it is. */
  Text raw(byte[] utf8) {
    reserve(utf8.length);
    System.arraycopy(utf8, 0, bytes, length, utf8.length);
    length += utf8.length;
    return this;
  }

  /** Appends ASCII inside a JSON string, escaping its quotes and line feeds. */
  Text html(String ascii) {
    reserve(2 * ascii.length());
    for (int i = 0; i < ascii.length(); i++) {
      char c = ascii.charAt(i);
      if (c == '"' || c == '\n') {
        bytes[length++] = '\\';
      }
      bytes[length++] = (byte) (c == '\n' ? 'n' : c);
    }
    return this;
  }

  /** Puts the lower-case ASCII letter at {@code position} in upper case. */
  void capitalize(int position) {
    bytes[position] -= (byte) ('a' - 'A');
  }

  /** Returns where the attributes of the next start tag that has any begin, or -1. */
  int nextAttribute(int from) {
    for (int at = from; at < length; at++) {
      if (bytes[at] == '<') {
        int end = at + 1;
        while (end < length && Character.isLetter(bytes[end])) {
          end++;
        }
        if (end > at + 1 && end < length && bytes[end] == ' ') {
          return end + 1;
        }
      }
    }
    return -1;
  }

  /** Inserts JSON as it is. */
  void insert(int position, String json) {
    byte[] utf8 = json.getBytes(UTF_8);
    reserve(utf8.length);
    System.arraycopy(bytes, position, bytes, position + utf8.length, length - position);
    System.arraycopy(utf8, 0, bytes, position, utf8.length);
    length += utf8.length;
  }

  /** Moves everything to {@code out}, and returns how many bytes that was. */
  int drainTo(OutputStream out) throws IOException {
    int drained = length;
    out.write(bytes, 0, drained);
    length = 0;
    return drained;
  }

  private void reserve(int more) {
    if (length + more > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * (length + more));
    }
  }
}
