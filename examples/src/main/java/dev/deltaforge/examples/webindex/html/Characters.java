package dev.deltaforge.examples.webindex.html;

import static dev.deltaforge.examples.webindex.html.Unsupported.require;

/** A page's characters and a place in them. {@link Tokenizer} adds the grammar. */
abstract class Characters {
  /** What {@link #peek} returns at the end. A page that has this character is unsupported. */
  static final char END = 0;

  final String html;
  int at;

  Characters(String html) {
    this.html = html;
  }

  /** Returns whether what lies from {@code start} up to here is that word, in any ASCII case. */
  final boolean spells(int start, String word) {
    return at - start == word.length() && hasWord(html, start, word);
  }

  /** Returns whether that word comes at this place, in any ASCII case. */
  final boolean hasWord(int start, String word) {
    return hasWord(html, start, word);
  }

  /** Returns where the character comes next, or else the end of the page. */
  final int next(char wanted, int from) {
    int found = html.indexOf(wanted, from);
    return found < 0 ? html.length() : found;
  }

  /** Returns where the character comes next. A supported page has it. */
  final int find(char wanted, int from) {
    int found = html.indexOf(wanted, from);
    require(found >= 0);
    return found;
  }

  final char skipSpace() {
    char c;
    while (isSpace(c = peek())) {
      at++;
    }
    return c;
  }

  final boolean take(char wanted) {
    boolean found = peek() == wanted;
    at += found ? 1 : 0;
    return found;
  }

  final char peek() {
    return charAt(at);
  }

  final char charAt(int index) {
    return index < html.length() ? html.charAt(index) : END;
  }

  static boolean equalsInAnyCase(String text, String word) {
    return text != null && text.length() == word.length() && hasWord(text, 0, word);
  }

  static boolean isSpace(char c) {
    return c <= ' ' && (c == ' ' || c == '\n' || c == '\t' || c == '\r' || c == '\f');
  }

  static boolean endsName(char c) {
    return c <= '>' && (c == '>' || c == '/' || c == END || isSpace(c));
  }

  static boolean isLetter(char c) {
    return (char) ((c | 0x20) - 'a') < 26;
  }

  static boolean isLetterOrDigit(char c) {
    return isLetter(c) || (char) (c - '0') < 10;
  }

  /** The word must consist of lower-case letters. */
  private static boolean hasWord(String text, int start, String word) {
    if (text.length() - start < word.length()) {
      return false;
    }
    for (int i = 0; i < word.length(); i++) {
      if ((text.charAt(start + i) | 0x20) != word.charAt(i)) {
        return false;
      }
    }
    return true;
  }
}
