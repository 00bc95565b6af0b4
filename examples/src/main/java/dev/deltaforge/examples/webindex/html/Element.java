package dev.deltaforge.examples.webindex.html;

/** An element of a page's tree, with the few attributes that matter. */
final class Element extends Node {
  final Tag tag;

  /** Those of its tag, unless it is an element of SVG or MathML. */
  int traits;

  Node first;
  Node last;

  /** Each is null if it is absent, or if the tag has no use for it. */
  Node.Run href, rel, type;

  /** Where all its attributes lie in the page. */
  int attributesStart, attributesEnd;

  boolean isOpen;

  /**
   * While it is open: the nearest table, part of a table or template, from itself outwards, or else
   * the root. That decides which rules apply, as the standard's insertion mode does.
   */
  Tag context;

  Element(Tag tag) {
    this.tag = tag;
    traits = tag.traits();
  }

  /** Returns whether it has any of these traits. */
  boolean is(int some) {
    return (traits & some) != 0;
  }

  /** Returns a new, empty element with the same tag and attributes. */
  Element copy() {
    Element copy = new Element(tag);
    copy.href = href;
    copy.rel = rel;
    copy.attributesStart = attributesStart;
    copy.attributesEnd = attributesEnd;
    return copy;
  }

  void append(Node child) {
    insert(child, null);
  }

  /** Adds a node that has no parent before one of the children, or at the end if that is null. */
  void insert(Node child, Node before) {
    child.parent = this;
    link(before == null ? last : before.previous, child);
    link(child, before);
  }

  /** Makes two children neighbours. Null stands for the start or the end. */
  void link(Node left, Node right) {
    if (left == null) {
      first = right;
    } else {
      left.next = right;
    }
    if (right == null) {
      last = left;
    } else {
      right.previous = left;
    }
  }
}
