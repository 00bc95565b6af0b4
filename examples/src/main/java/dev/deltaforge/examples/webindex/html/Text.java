package dev.deltaforge.examples.webindex.html;

import dev.deltaforge.examples.webindex.html.Html.Anchor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Gathers a tree's text and anchors, with a space wherever jsoup's {@code text()} puts one. */
final class Text {
  private static final char NO_BREAK_SPACE = '\u00a0';
  private static final char SOFT_HYPHEN = '\u00ad';
  private static final char ZERO_WIDTH_SPACE = '\u200b';

  /** An element such as {@code <pre>} keeps the spaces of text that is up to this far below it. */
  private static final int KEPT_LEVELS = 6;

  private final String base;
  private final List<Anchor> anchors = new ArrayList<>();

  /** The anchors that the walk is in, outermost first. */
  private final List<Started> started = new ArrayList<>();

  /** The text so far, after a space that spares the checks for its start. */
  private char[] chars = new char[2048];

  private int length = 1;

  /** How many of the elements that the walk is in keep their spaces. */
  private int keepers;

  private record Started(int index, int textStart) {}

  private Text(String base) {
    this.base = base;
    chars[0] = ' ';
  }

  static Html of(Element root, String base) {
    Text text = new Text(base);
    text.walk(root);
    return new Html(text.since(0), text.anchors);
  }

  /** Uses no recursion, since repairs can make a tree far deeper than its tags nest. */
  private void walk(Element root) {
    Element parent = root;
    Node node = root.first;
    while (node != null || parent != root) {
      if (node == null) {
        leave(parent);
        node = parent.next;
        parent = parent.parent;
      } else if (node instanceof Element element) {
        enter(element);
        parent = element;
        node = element.first;
      } else {
        if (node instanceof Node.Run run) {
          append(run);
        }
        node = node.next;
      }
    }
  }

  private void enter(Element element) {
    if (element.is(Tag.BLOCK)
        || element.tag == Tag.BR
        || (element.is(Tag.WIDGET) && hasText(element))) {
      space();
    }
    keepers += element.is(Tag.KEEPS_SPACES) ? 1 : 0;
    if (isAnchor(element)) {
      started.add(new Started(anchors.size(), length));
      anchors.add(null);
    }
  }

  private void leave(Element element) {
    keepers -= element.is(Tag.KEEPS_SPACES) ? 1 : 0;
    if (isAnchor(element)) {
      Started anchor = started.remove(started.size() - 1);
      String rel = element.rel == null ? "" : element.rel;
      anchors.set(anchor.index(), new Anchor(base, element.href, rel, since(anchor.textStart())));
    }
    boolean followed = element.next instanceof Element || element.next instanceof Node.Run;
    if (followed && (element.is(Tag.BLOCK | Tag.WIDGET) || hasBlockChild(element))) {
      space();
    }
  }

  private void append(Node.Run run) {
    int end = length + run.end - run.start;
    makeRoom(end);
    run.source.getChars(run.start, run.end, chars, length);
    length = keepers > 0 && keepsSpaces(run) ? end : normalize(chars, length, end);
  }

  /** Drops invisible marks, makes one space of each run of white space, and returns the new end. */
  private static int normalize(char[] chars, int start, int end) {
    int kept = start;
    char before = chars[start - 1];
    for (int at = start; at < end; at++) {
      char c = chars[at];
      if (c < ' ' || c >= NO_BREAK_SPACE) {
        if (c == SOFT_HYPHEN || c == ZERO_WIDTH_SPACE) {
          continue;
        }
        // A call here would have the engine check the heap at every character.
        c = c == NO_BREAK_SPACE || c == '\n' || c == '\t' || c == '\r' || c == '\f' ? ' ' : c;
      }
      chars[kept] = c;
      // This adds 1 unless both are spaces. A branch would be mispredicted at every word.
      kept += -((c ^ ' ') | (before ^ ' ')) >>> 31;
      before = c;
    }
    return kept;
  }

  private void space() {
    if (chars[length - 1] != ' ') {
      makeRoom(length + 1);
      chars[length++] = ' ';
    }
  }

  private void makeRoom(int end) {
    if (end > chars.length) {
      chars = Arrays.copyOf(chars, Math.max(end, 2 * chars.length));
    }
  }

  /** Returns the text from there on, trimmed. */
  private String since(int start) {
    int end = length;
    while (start < end && chars[start] <= ' ') {
      start++;
    }
    while (start < end && chars[end - 1] <= ' ') {
      end--;
    }
    return new String(chars, start, end - start);
  }

  private static boolean isAnchor(Element element) {
    return element.tag == Tag.A && element.href != null;
  }

  private static boolean keepsSpaces(Node.Run run) {
    Element outer = run.parent;
    for (int level = 1; level < KEPT_LEVELS && !outer.is(Tag.KEEPS_SPACES); level++) {
      outer = outer.parent;
    }
    return outer.is(Tag.KEEPS_SPACES);
  }

  private static boolean hasBlockChild(Element element) {
    for (Node child = element.first; child != null; child = child.next) {
      if (child instanceof Element inner && inner.is(Tag.BLOCK)) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasText(Element element) {
    Node node = element.first;
    while (node != null && !(node instanceof Node.Run run && !run.isBlank())) {
      if (node instanceof Element inner && inner.first != null) {
        node = inner.first;
      } else {
        while (node.next == null && node.parent != element) {
          node = node.parent;
        }
        node = node.next;
      }
    }
    return node != null;
  }
}
