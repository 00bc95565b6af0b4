package dev.deltaforge.examples.webindex.html;

import static dev.deltaforge.examples.webindex.html.Untidy.require;

/** A page's characters and a place in them. {@link Markup} adds the grammar. */
abstract class Characters {
  final String html;

  /** The page again, and a 0 that stops every loop. */
  private final char[] chars;

  int at;

  Characters(String html) {
    this.html = html;
    chars = new char[html.length() + 1];
    html.getChars(0, html.length(), chars, 0);
  }

  /** Returns whether what lies from {@code start} up to here is that word, in any case. */
  final boolean spells(int start, String word) {
    return at - start == word.length() && html.regionMatches(true, start, word, 0, word.length());
  }

  final boolean startsWith(String word) {
    return html.regionMatches(true, at, word, 0, word.length());
  }

  /** Returns where the character comes next, or else the end of the page. */
  final int next(char wanted) {
    int found = html.indexOf(wanted, at);
    return found < 0 ? html.length() : found;
  }

  /** Returns where the text comes next. A tidy page has it. */
  final int find(String wanted, int from) {
    int found = html.indexOf(wanted, from);
    require(found >= 0);
    return found;
  }

  final char skipSpace() {
    while (Text.isSpace(peek())) {
      at++;
    }
    return peek();
  }

  final boolean take(char wanted) {
    boolean found = peek() == wanted;
    at += found ? 1 : 0;
    return found;
  }

  final char peek() {
    return chars[at];
  }

  static boolean isLetterOrDigit(char c) {
    return (char) ((c | 0x20) - 'a') < 26 || (char) (c - '0') < 10;
  }
}
