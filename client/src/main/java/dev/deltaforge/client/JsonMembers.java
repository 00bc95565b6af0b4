package dev.deltaforge.client;

/**
 * Finds where the members of a line's JSON object start and end, without decoding them. It agrees
 * with a real parser on valid JSON, and leaves it to the server to refuse the rest.
 */
final class JsonMembers {
  private byte[] bytes;
  private int at;
  private int lineEnd;
  private boolean first;

  /** The current member: its name's opening quote, the end of its name, its value, and its end. */
  int start;

  int nameEnd;
  int valueStart;
  int end;

  /** Starts on a line whose line feed is at {@code to}, and returns whether it opens an object. */
  boolean reset(byte[] line, int from, int to) {
    bytes = line;
    at = from;
    lineEnd = to;
    first = true;
    return take('{');
  }

  /** Moves to the next member. Returns false at anything else, and then {@link #isAtEnd} tells. */
  boolean next() {
    int before = at;
    if ((first || take(',')) && readMember()) {
      first = false;
      return true;
    }
    at = before;
    return false;
  }

  /** Returns whether the object, and with it the line, ends here. */
  boolean isAtEnd() {
    return take('}') && peek() == '\n';
  }

  /** Skips white space, and returns the byte after it. */
  private int peek() {
    while (bytes[at] == ' ' || bytes[at] == '\t' || bytes[at] == '\r') {
      at++;
    }
    return bytes[at];
  }

  private boolean readMember() {
    if (peek() != '"') {
      return false;
    }
    start = at;
    skipString();
    nameEnd = at;
    if (!take(':')) {
      return false;
    }
    peek();
    valueStart = at;
    skipValue();
    end = at;
    return true;
  }

  private boolean take(char mark) {
    boolean found = peek() == mark;
    at += found ? 1 : 0;
    return found;
  }

  private void skipString() {
    do {
      at = ByteSearch.indexOf(bytes, at + 1, lineEnd, '"');
    } while (at < lineEnd && isEscaped(at));
    at = Math.min(at + 1, lineEnd);
  }

  /** Returns whether an odd number of backslashes precede a quote inside a string. */
  private boolean isEscaped(int quote) {
    int first = quote;
    while (bytes[first - 1] == '\\') {
      first--;
    }
    return (quote - first) % 2 == 1;
  }

  /** Moves to the comma or the brace that follows the value. */
  private void skipValue() {
    for (int depth = 0; at < lineEnd; ) {
      byte next = bytes[at];
      if (next == '"') {
        skipString();
      } else if (depth == 0 && (next == ',' || next == '}' || next == ']')) {
        return;
      } else {
        depth += next == '{' || next == '[' ? 1 : next == '}' || next == ']' ? -1 : 0;
        at++;
      }
    }
  }
}
