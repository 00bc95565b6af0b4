package dev.deltaforge.examples.webindex.html;

import static dev.deltaforge.examples.webindex.html.Unsupported.require;

import dev.deltaforge.api.codec.Utf8;

/** A page's UTF-8 and a place in it. {@link Tokenizer} adds the grammar. */
abstract class Characters {
  /** Follows the page, and so stops every loop. A page that has this character is unsupported. */
  static final int END = 0;

  /** The classes of bytes. {@code MARKUP} is what makes a {@code <} before it more than text. */
  static final int SPACE = 1, ENDS_NAME = 2, ENDS_ATTRIBUTE = 4, ENDS_VALUE = 8;

  static final int LETTER = 16, ALPHANUMERIC = 32, MARKUP = 64;

  private static final byte[] CLASSES = new byte[256];

  /** How many bytes are checked together for unusual characters. */
  private static final int BLOCK = 256;

  static {
    mark(" \n\t\r\f", SPACE | ENDS_NAME | ENDS_ATTRIBUTE | ENDS_VALUE);
    mark(">\0", ENDS_NAME | ENDS_ATTRIBUTE | ENDS_VALUE);
    mark("/", ENDS_NAME | ENDS_ATTRIBUTE | MARKUP);
    mark("=", ENDS_ATTRIBUTE);
    mark("!?", MARKUP);
    mark("0123456789", ALPHANUMERIC);
    mark("abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ", LETTER | ALPHANUMERIC | MARKUP);
  }

  /** The page, and then enough of {@link #END} that whole words can be read from anywhere in it. */
  final byte[] html;

  final int length;
  int at;

  Characters(Utf8 page) {
    html = page.toByteArray(4 * Long.BYTES);
    length = page.length();
  }

  private static void mark(String all, int classes) {
    for (char c : all.toCharArray()) {
      CLASSES[c] = (byte) classes;
    }
  }

  /** jsoup drops or replaces U+0000, and takes U+FFFF for the end of the page. */
  final boolean hasUsualCharacters() {
    for (int from = 0; from < length; from += BLOCK) {
      if ((from + BLOCK > length || mayBeUnusual(from))
          && !isUsual(from, Math.min(length, from + BLOCK))) {
        return false;
      }
    }
    return true;
  }

  /** Looks in a block for a 0, or for 0xEF, with which U+FFFF starts. */
  private boolean mayBeUnusual(int from) {
    long flags = 0;
    for (int i = 0; i < BLOCK; i += Long.BYTES) {
      long word = Words.at(html, from + i);
      flags |= Words.below(word, 1) | Words.first(word, 0xEF);
    }
    return flags != 0;
  }

  private boolean isUsual(int from, int to) {
    for (int i = from; i < to; i++) {
      if (html[i] == END || Words.head(Words.at(html, i), 3) == 0xBFBFEF) {
        return false;
      }
    }
    return true;
  }

  /** Returns where the character comes next, or else the end of the page. */
  final int next(int wanted, int from) {
    for (int i = from; i < length; i += 2 * Long.BYTES) {
      long low = Words.first(Words.at(html, i), wanted);
      long high = Words.first(Words.at(html, i + Long.BYTES), wanted);
      if ((low | high) != 0) {
        int count = Words.before(low);
        // Adds the second word's count if the first is 8. A branch would be mispredicted.
        return i + count + (Words.before(high) & -(count >> 3));
      }
    }
    return length;
  }

  /** Returns where the character comes next. A supported page has it. */
  final int find(int wanted, int from) {
    int found = next(wanted, from);
    require(found < length);
    return found;
  }

  /** Returns the first place from there on that has no white space. */
  final int afterSpace(int from) {
    int end = from;
    while (is(html[end], SPACE)) {
      end++;
    }
    return end;
  }

  final void take(char wanted) {
    at += html[at] == wanted ? 1 : 0;
  }

  final boolean startsWith(String text, int start) {
    for (int i = 0; i < text.length(); i++) {
      if (html[start + i] != text.charAt(i)) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether that word comes at this place, in any ASCII case. */
  final boolean hasWord(int start, String word) {
    return hasWord(html, start, word);
  }

  static boolean equalsInAnyCase(Node.Run text, String word) {
    return text != null
        && text.end - text.start == word.length()
        && hasWord(text.source, text.start, word);
  }

  /** Returns whether a byte is in any of these classes. */
  static boolean is(byte c, int classes) {
    return (CLASSES[c & 0xFF] & classes) != 0;
  }

  /** The word must consist of lower-case letters. */
  private static boolean hasWord(byte[] text, int start, String word) {
    for (int i = 0; i < word.length(); i++) {
      if ((text[start + i] | 0x20) != word.charAt(i)) {
        return false;
      }
    }
    return true;
  }
}
