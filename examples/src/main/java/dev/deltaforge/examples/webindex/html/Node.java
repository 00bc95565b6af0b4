package dev.deltaforge.examples.webindex.html;

/**
 * A node of a page's tree. One that is neither an {@link Element} nor a run of text is a comment.
 */
class Node {
  Element parent;
  Node previous;
  Node next;

  /** A run of text. It points into the page, unless it had character references. */
  static final class Run extends Node {
    final String source;
    final int end;
    int start;

    Run(String source, int start, int end) {
      this.source = source;
      this.start = start;
      this.end = end;
    }

    boolean isBlank() {
      return firstNonSpace() == end;
    }

    int firstNonSpace() {
      int at = start;
      while (at < end && Characters.isSpace(source.charAt(at))) {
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
