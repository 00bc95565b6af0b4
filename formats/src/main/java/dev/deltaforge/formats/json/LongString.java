package dev.deltaforge.formats.json;

import dev.deltaforge.api.codec.RowWriter;

/**
 * The first long string among the fields of a line, such as a page's HTML. If the very same bytes
 * have been read as a string before, they are skipped, and decoded only if the field is written.
 * For one thread.
 */
public final class LongString {
  private static final int LEAST_BYTES = 512;

  /** A longer one is charged to the memory of its record as it is read. */
  private static final int MOST_BYTES = 2 << 20;

  private final Recognizer recognizer;

  /** The name of the field that has it, or null if the line has none. */
  private String field;

  private int start;
  private int end;
  private boolean isSkipped;

  /** Knows strings by their bytes. */
  public interface Recognizer {
    /** Returns whether these bytes, quotes included, are known to be one valid JSON string. */
    boolean knows(byte[] bytes, int from, int to);
  }

  LongString(Recognizer recognizer) {
    this.recognizer = recognizer;
  }

  /** Returns the name of its field, or null if the last line had no long string. */
  public String field() {
    return field;
  }

  /** Returns whether the field's next value is taken for the line's long string. */
  boolean tryToTake(String name, JsonScanner in) {
    if (field != null || in.peek() != '"') {
      return false;
    }
    start = in.position;
    end = JsonStrings.guessEnd(in.bytes(), start + 1);
    if (end - start < LEAST_BYTES || end - start > MOST_BYTES) {
      return false;
    }
    field = name;
    isSkipped = recognizer.knows(in.bytes(), start, end);
    return true;
  }

  boolean isOf(String name) {
    return name.equals(field);
  }

  boolean isSkipped() {
    return isSkipped;
  }

  int end() {
    return end;
  }

  /** Has the encoder read the string that was skipped. */
  void decode(Encoder encoder, JsonScanner in, RowWriter out) {
    int position = in.position;
    in.position = start;
    encoder.encode(in, out);
    in.position = position;
    isSkipped = false;
  }

  void forget() {
    field = null;
  }
}
