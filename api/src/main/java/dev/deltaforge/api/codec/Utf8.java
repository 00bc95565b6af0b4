package dev.deltaforge.api.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Objects;

/**
 * An immutable text that stays in UTF-8, for a function that reads large texts byte by byte.
 *
 * <pre>{@code
 * record Fetched(String url, Utf8 html) {}
 * }</pre>
 *
 * <p>It is sent, saved and exported exactly as a {@code String} is, so a field can change from one
 * type to the other. Reading it is a copy, whereas a {@code String} must be decoded.
 */
public final class Utf8 {
  private final byte[] bytes;

  /** Takes over an array of valid UTF-8. */
  Utf8(byte[] bytes) {
    this.bytes = bytes;
  }

  /** Returns this text, with U+FFFD for each unpaired surrogate. */
  public static Utf8 of(String text) {
    return new Utf8(RowWriter.utf8Of(text));
  }

  /** Returns the text in a part of an array, with U+FFFD for whatever is not UTF-8. */
  public static Utf8 of(byte[] utf8, int from, int to) {
    Objects.checkFromToIndex(from, to, utf8.length);
    byte[] copy = Arrays.copyOfRange(utf8, from, to);
    return Utf8Validator.isValid(copy) ? new Utf8(copy) : of(new String(copy, UTF_8));
  }

  /** Returns the number of bytes. */
  public int length() {
    return bytes.length;
  }

  /** Returns a copy of the bytes, which are valid UTF-8. */
  public byte[] toByteArray() {
    return bytes.clone();
  }

  /** Returns a copy of the bytes, and this many zeros after them, at which a scanner can stop. */
  public byte[] toByteArray(int zeros) {
    return Arrays.copyOf(bytes, Math.addExact(bytes.length, zeros));
  }

  void writeTo(RowWriter out) {
    out.writeUtf8(bytes, 0, bytes.length);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Utf8 text && Arrays.equals(bytes, text.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  /** Decodes the text. */
  @Override
  public String toString() {
    return new String(bytes, UTF_8);
  }
}
