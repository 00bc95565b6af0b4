package dev.deltaforge.examples.webindex.html;

import static dev.deltaforge.examples.webindex.html.Untidy.require;

import dev.deltaforge.examples.webindex.html.Html.Anchor;
import java.util.ArrayList;
import java.util.List;

/**
 * Gathers a page's text and anchors, with a space wherever jsoup's {@code text()} puts one between
 * elements. White space is copied as it comes, and only an anchor's is put in order.
 */
final class Text {
  private static final String SOFT_HYPHEN = "\u00ad";
  private static final String ZERO_WIDTH_SPACE = "\u200b";
  private static final char NO_BREAK_SPACE = '\u00a0';

  private final char[] chars;
  private final String base;
  private final List<Anchor> anchors = new ArrayList<>();
  private int length;

  /** An element has just ended that wants a space between itself and its next sibling. */
  private boolean owesSpace;

  /** How many of the innermost widgets have had no text yet. */
  private int silentWidgets;

  /** There may or may not be a space here. That is untidy only if it would matter. */
  private boolean inDoubt;

  /** Whether the run of text is in an element that keeps its white space and invisible marks. */
  private boolean verbatim;

  private Anchor anchor;
  private int anchorStart;
  private boolean anchorIsVerbatim;

  /** No markup is shorter than the text and spaces that it stands for. */
  Text(int pageLength, String base) {
    chars = new char[pageLength];
    this.base = base;
  }

  static boolean isSpace(char c) {
    return c <= ' ' && (c == ' ' || c == '\n' || c == '\t' || c == '\r' || c == '\f');
  }

  void enter(Tag tag) {
    if (owesSpace || tag.is(Tag.BLOCK) || tag.is(Tag.BR)) {
      space();
    }
    silentWidgets += tag.is(Tag.WIDGET) ? 1 : 0;
  }

  void leave(Tag tag, boolean hasBlock) {
    owesSpace = hasBlock || tag.is(Tag.BLOCK | Tag.WIDGET);
    silentWidgets -= tag.is(Tag.WIDGET) && silentWidgets > 0 ? 1 : 0;
    if (anchor != null && tag.is(Tag.A)) {
      anchors.add(new Anchor(base, anchor.href(), anchor.rel(), anchorText()));
      anchor = null;
    }
  }

  void startAnchor(String href, String rel) {
    anchor = new Anchor(base, href, rel, "");
    anchorStart = length;
    anchorIsVerbatim = false;
  }

  void startRun(boolean keepsSpaces) {
    if (owesSpace || silentWidgets > 0) {
      space();
    }
    silentWidgets = 0;
    verbatim = keepsSpaces;
    anchorIsVerbatim |= keepsSpaces;
  }

  void append(String source, int from, int to) {
    if (from < to) {
      require(!inDoubt || isSpace(source.charAt(from)));
      inDoubt = false;
      source.getChars(from, to, chars, length);
      for (int at = length; verbatim && at < length + to - from; at++) {
        require(!isInvisible(chars[at]));
      }
      length += to - from;
    }
  }

  /** A comment takes the place of the next sibling, unless the parser has moved it. */
  void doubtOwedSpace() {
    if (owesSpace) {
      doubtSpace();
    }
  }

  void doubtSpace() {
    require(!anchorIsVerbatim || anchor == null);
    inDoubt = !endsInSpace();
    owesSpace = false;
  }

  Html finish() {
    String text = new String(chars, 0, length);
    return new Html(text.replace(SOFT_HYPHEN, "").replace(ZERO_WIDTH_SPACE, ""), anchors);
  }

  private void space() {
    if (length > 0 && chars[length - 1] != ' ') {
      chars[length++] = ' ';
    }
    owesSpace = false;
    inDoubt = false;
  }

  private boolean endsInSpace() {
    return length == 0 || isSpace(chars[length - 1]);
  }

  /** Puts the anchor's white space in order, where it lies. */
  private String anchorText() {
    int end = anchorStart;
    for (int at = anchorStart; at < length; at++) {
      char c = chars[at];
      boolean space = isSpace(c) || c == NO_BREAK_SPACE;
      if (!isInvisible(c) && !(space && end > anchorStart && chars[end - 1] == ' ')) {
        chars[end++] = space ? ' ' : c;
      }
      require(!anchorIsVerbatim || (end == at + 1 && chars[at] == c));
    }
    length = end;
    return new String(chars, anchorStart, end - anchorStart).trim();
  }

  private static boolean isInvisible(char c) {
    return c == SOFT_HYPHEN.charAt(0) || c == ZERO_WIDTH_SPACE.charAt(0);
  }
}
