package dev.deltaforge.formats.json;

import dev.deltaforge.api.codec.RowWriter;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.function.Consumer;

/**
 * Reads the tokens of one line of JSON. No token may hold a line feed, so the one that ends the
 * line stops every loop, and none needs a check of its own for the end.
 */
class JsonScanner {
  static final byte[] TRUE = {'t', 'r', 'u', 'e'};
  static final byte[] FALSE = {'f', 'a', 'l', 's', 'e'};
  static final byte[] NULL = {'n', 'u', 'l', 'l'};

  /** Converting a number takes time that grows with the square of its length. */
  static final int LONGEST_NUMBER = 1000;

  /** Room for the sign, the point, the leading zeros or the exponent that an export may add. */
  private static final int NUMBER_SLACK = 64;

  private final BitSet isObject = new BitSet();
  private final byte[] bytes;
  int position;

  /** Where the last time ended that named a leap second. */
  int afterLeapSecond;

  LineValidation strictness = LineValidation.ACCEPTED;

  /** Whether a name in another letter case stands for its field. */
  boolean matchesAnyCase = true;

  /** Is told of a name that is ignored only for its letter case; or null. */
  Consumer<String> warnings;

  /** How many bytes of the line's record are encoded, besides those of the current field. */
  long encoded;

  /** About how many objects the line so far would be decoded to. */
  long objects;

  RecordMemory memory = RecordMemory.UNLIMITED;

  /** Null unless known strings are skipped. */
  LongString longString;

  JsonScanner(byte[] bytes) {
    this.bytes = bytes;
  }

  byte[] bytes() {
    return bytes;
  }

  /** Accounts for the record so far, of which the current field has so many bytes. */
  void charge(int fieldBytes) {
    memory.charge(encoded + fieldBytes, objects);
  }

  /** Skips white space, and returns the byte after it. */
  int peek() {
    int next;
    while ((next = bytes[position]) == ' ' || next == '\t' || next == '\r') {
      position++;
    }
    return next;
  }

  /** Moves past {@code mark} if it comes next. */
  boolean take(char mark) {
    if (peek() != mark) {
      return false;
    }
    position++;
    return true;
  }

  /** Moves past {@code word} if its first letter comes next. */
  boolean take(byte[] word) {
    if (peek() != word[0]) {
      return false;
    }
    for (byte letter : word) {
      if (bytes[position] != letter) {
        throw expected(new String(word, StandardCharsets.US_ASCII));
      }
      position++;
    }
    return true;
  }

  /** After an element, moves past a comma and returns true, or past {@code closer}. */
  boolean more(char closer) {
    if (take(',')) {
      return true;
    }
    if (!take(closer)) {
      throw expected("',' or '" + closer + "'");
    }
    return false;
  }

  /** Appends the encoded string that comes next, or only checks it if {@code out} is null. */
  void string(RowWriter out) {
    if (!take('"')) {
      throw expected("a string");
    }
    position = JsonStrings.read(bytes, position, out);
  }

  /** Reads a field's name as {@link #string} does, and the colon after it. */
  void name(RowWriter out) {
    string(out);
    if (!take(':')) {
      throw expected("':'");
    }
  }

  /** Returns whether the JSON that was read since {@code start} escapes an unpaired surrogate. */
  boolean hasUnpairedSurrogate(int start) {
    return JsonStrings.hasUnpairedSurrogate(bytes, start, position);
  }

  boolean atNumber() {
    int next = peek();
    return next == '-' || isDigit(next);
  }

  /** Returns the number that comes next, as it is written. */
  String number() {
    int start = position;
    skipNumber();
    if (position - start > LONGEST_NUMBER
        && (position - start > LONGEST_NUMBER + NUMBER_SLACK
            || digitsFrom(start) > LONGEST_NUMBER)) {
      throw new TypeMismatchException("has over " + LONGEST_NUMBER + " digits");
    }
    return new String(bytes, start, position - start, StandardCharsets.US_ASCII);
  }

  /** Counts the significant digits of the number that was just passed. */
  private int digitsFrom(int start) {
    int digits = 0;
    for (int at = start; at < position && bytes[at] != 'e' && bytes[at] != 'E'; at++) {
      if (isDigit(bytes[at]) && (digits > 0 || bytes[at] != '0')) {
        digits++;
      }
    }
    return digits;
  }

  /** Checks and passes one value. It does not recurse, so no nesting is too deep for it. */
  void skipValue() {
    int depth = 0;
    do {
      if (depth > 0 && isObject.get(depth)) {
        name(null);
      }
      int first = peek();
      if (first == '{' || first == '[') {
        position++;
        if (!take(first == '{' ? '}' : ']')) {
          isObject.set(++depth, first == '{');
          continue;
        }
      } else {
        skipScalar();
      }
      while (depth > 0 && !more(isObject.get(depth) ? '}' : ']')) {
        depth--;
      }
    } while (depth > 0);
  }

  /** Returns whether these bytes come next, given as characters. */
  boolean isAt(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (bytes[position + i] != (byte) text.charAt(i)) {
        return false;
      }
    }
    return true;
  }

  BadLineException expected(String what) {
    if (isAt("NaN") || isAt("Infinity")) {
      return new BadLineException(
          "is not JSON: it has a bare NaN or Infinity. Write null for no value, or put the word in quotes");
    }
    int found = bytes[position] & 0xFF;
    String description =
        found == '\n'
            ? "the end of the line"
            : (found >= ' ' && found < 0x7F ? "'%c'" : "the byte 0x%02X").formatted(found);
    return new BadLineException("is not JSON: expected " + what + ", but found " + description);
  }

  private void skipScalar() {
    if (peek() == '"') {
      string(null);
    } else if (atNumber()) {
      skipNumber();
    } else if (!take(TRUE) && !take(FALSE) && !take(NULL)) {
      throw expected("a value");
    }
  }

  private void skipNumber() {
    skipEither('-', '-');
    if (!skipEither('0', '0')) {
      skipDigits();
    }
    if (skipEither('.', '.')) {
      skipDigits();
    }
    if (skipEither('e', 'E')) {
      skipEither('+', '-');
      skipDigits();
    }
  }

  private boolean skipEither(char one, char other) {
    boolean found = bytes[position] == one || bytes[position] == other;
    position += found ? 1 : 0;
    return found;
  }

  private void skipDigits() {
    if (!isDigit(bytes[position])) {
      throw expected("a digit");
    }
    while (isDigit(bytes[position])) {
      position++;
    }
  }

  private static boolean isDigit(int value) {
    return value >= '0' && value <= '9';
  }
}
