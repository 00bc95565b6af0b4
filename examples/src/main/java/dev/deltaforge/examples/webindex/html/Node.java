package dev.deltaforge.examples.webindex.html;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * A node of a page's tree. One that is neither an {@link Element} nor a run of text is a comment.
 */
class Node {
  Element parent;
  Node previous;
  Node next;

  /**
   * A run of text, or an attribute's value. It points into the page, unless it had character
   * references.
   */
  static final class Run extends Node {
    final byte[] source;
    final int end;
    int start;

    /** An unclosed link is copied into each later block, and the copies share its attributes. */
    private String value;

    Run(byte[] source, int start, int end) {
      this.source = source;
      this.start = start;
      this.end = end;
    }

    String decode() {
      return new String(source, start, end - start, UTF_8);
    }

    /** Decodes an attribute's value, only once. */
    String value() {
      if (value == null) {
        value = decode();
      }
      return value;
    }

    boolean isBlank() {
      return firstNonSpace() == end;
    }

    int firstNonSpace() {
      int at = start;
      while (at < end && Characters.is(source[at], Characters.SPACE)) {
        at++;
      }
      return at;
    }
  }

  final void detach() {
    if (parent != null) {
      parent.link(previous, next);
      parent = null;
    }
  }
}
