package dev.deltaforge.examples.webindex.html;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.api.codec.Utf8;
import dev.deltaforge.examples.webindex.html.Html.Anchor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Gathers a tree's text and anchors, with a space wherever jsoup's {@code text()} puts one. */
final class Text {
  /** These characters in UTF-8, as {@link Words}. */
  private static final long NO_BREAK_SPACE = 0xA0C2,
      SOFT_HYPHEN = 0xADC2,
      ZERO_WIDTH_SPACE = 0x8B80E2;

  private static final long FIRST_FLAG = 0x80;

  /** An element such as {@code <pre>} keeps the spaces of text that is up to this far below it. */
  private static final int KEPT_LEVELS = 6;

  private final String base;
  private final List<Anchor> anchors = new ArrayList<>();

  /** The anchors that the walk is in, outermost first. */
  private final List<Started> started = new ArrayList<>();

  /** The text so far, after a space that spares the checks for its start. */
  private byte[] chars = new byte[2048];

  private int length = 1;

  /** How many of the elements that the walk is in keep their spaces. */
  private int keepers;

  private record Started(int index, int textStart) {}

  private interface Slicer<T> {
    T of(byte[] utf8, int from, int to);
  }

  private Text(String base) {
    this.base = base;
    chars[0] = ' ';
  }

  static Html of(Element root, String base) {
    Text text = new Text(base);
    text.walk(root);
    return new Html(text.since(0, Utf8::of), text.anchors);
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
      String rel = element.rel == null ? "" : element.rel.value();
      String text =
          since(anchor.textStart(), (utf8, from, to) -> new String(utf8, from, to - from, UTF_8));
      anchors.set(anchor.index(), new Anchor(base, element.href.value(), rel, text));
    }
    if (chars[length - 1] == ' ') {
      return;
    }
    boolean followed = element.next instanceof Element || element.next instanceof Node.Run;
    if (followed && (element.is(Tag.BLOCK | Tag.WIDGET) || hasBlockChild(element))) {
      space();
    }
  }

  private void append(Node.Run run) {
    makeRoom(length + run.end - run.start + Long.BYTES);
    if (keepers > 0 && keepsSpaces(run)) {
      System.arraycopy(run.source, run.start, chars, length, run.end - run.start);
      length += run.end - run.start;
    } else {
      length = normalize(run.source, run.start, run.end, chars, length);
    }
  }

  /**
   * Drops invisible marks, makes one space of each run of white space, and returns the new end. The
   * source must go on for a word after its end.
   */
  private static int normalize(byte[] source, int start, int end, byte[] out, int outStart) {
    int kept = outStart;
    long afterSpace = out[kept - 1] == ' ' ? FIRST_FLAG : 0;
    for (int at = start; at < end; ) {
      long word = Words.at(source, at);
      long spaces = Words.every(word, ' ');
      // Second spaces, controls, and the bytes 0xC2 and 0xE2, with which the marks start.
      long odd =
          (spaces & (spaces << Byte.SIZE | afterSpace))
              | Words.below(word, ' ')
              | Words.first(word | 0x20 * Words.ONES, 0xE2);
      if ((odd & FIRST_FLAG) == 0) {
        Words.put(out, kept, word);
        int size = Math.min(end - at, Words.before(odd));
        at += size;
        kept += size;
        afterSpace = spaces >>> Byte.SIZE * (size - 1) & FIRST_FLAG;
        continue;
      }
      int white = leadingWhiteSpace(word, spaces);
      if (white > 0) {
        out[kept] = ' ';
        kept += afterSpace == 0 ? 1 : 0;
        afterSpace = FIRST_FLAG;
        at += white;
      } else if (Words.head(word, 2) == SOFT_HYPHEN) {
        at += 2;
      } else if (Words.head(word, 3) == ZERO_WIDTH_SPACE) {
        at += 3;
      } else {
        out[kept++] = source[at++];
        afterSpace = 0;
      }
    }
    return kept;
  }

  /** Returns 0 unless the word starts with white space, and else how much of that to skip. */
  private static int leadingWhiteSpace(long word, long spaces) {
    // A tab and a carriage return differ in one bit.
    long white = spaces | Words.every(word, '\n') | Words.every(word | 4 * Words.ONES, '\r');
    int size = Words.before(~white & Words.FLAGS);
    return size > 0
        ? size
        : (byte) word == '\f' ? 1 : Words.head(word, 2) == NO_BREAK_SPACE ? 2 : 0;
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
  private <T> T since(int start, Slicer<T> slicer) {
    int end = length;
    while (start < end && (chars[start] & 0xFF) <= ' ') {
      start++;
    }
    while (start < end && (chars[end - 1] & 0xFF) <= ' ') {
      end--;
    }
    return slicer.of(chars, start, end);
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
