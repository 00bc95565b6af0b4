package dev.deltaforge.examples.webindex.html;

import static dev.deltaforge.examples.webindex.html.Unsupported.require;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The standard's list of active formatting elements, which repairs inline elements that nest badly.
 * In {@code <p><a href=x>one<p>two}, for example, the second paragraph gets a copy of the anchor.
 */
final class Formatting {
  /** jsoup looks no further back than 12 entries, and keeps no more than 512. */
  private static final int MOST_IN_REACH = 11, MOST_ENTRIES = 500;

  /** These limits are the standard's. */
  private static final int MOST_ALIKE = 3, MOST_ROUNDS = 8, MOST_COPIES = 3;

  private final byte[] html;
  private final OpenElements open;

  /** A null is a marker: those before it are outside the current cell, object or template. */
  private final List<Element> active = new ArrayList<>();

  Formatting(byte[] html, OpenElements open) {
    this.html = html;
    this.open = open;
  }

  void addMarker() {
    require(active.size() < MOST_ENTRIES);
    active.add(null);
  }

  void clearToMarker() {
    boolean cleared = false;
    while (!cleared && !active.isEmpty()) {
      cleared = active.remove(active.size() - 1) == null;
    }
  }

  /** Inserts a formatting element. */
  void start(Element element) {
    if (element.tag == Tag.A && last(Tag.A) != null) {
      end(Tag.A);
      Element left = open.find(Tag.A, 0);
      if (left != null) {
        active.remove(left);
        open.remove(left);
      }
    }
    reopen();
    if (element.tag == Tag.NOBR && open.find(Tag.NOBR, Tag.SCOPE) != null) {
      end(Tag.NOBR);
      reopen();
    }
    open.insert(element);
    if (active.size() >= MOST_ALIKE) {
      forgetThirdAlike(element);
    }
    active.add(element);
  }

  /** Opens copies of the elements that were closed before their end tags came. */
  void reopen() {
    int from = firstClosed();
    require(active.size() - from <= MOST_IN_REACH);
    for (int index = from; index < active.size(); index++) {
      active.set(index, active.get(index).copy());
      open.insert(active.get(index));
    }
  }

  boolean hasClosedElements() {
    return firstClosed() < active.size();
  }

  /** Takes a formatting element's end tag, by the standard's "adoption agency algorithm". */
  void end(Tag tag) {
    if (open.current().tag == tag) {
      int index = active.lastIndexOf(open.current());
      if (index < 0 || index == active.size() - 1) {
        active.remove(open.current());
        open.pop();
        return;
      }
    }
    for (int round = 0; round < MOST_ROUNDS; round++) {
      Element ended = last(tag);
      if (ended == null) {
        open.close(tag, Tag.SPECIAL);
        return;
      }
      Element block = null;
      for (int level = open.top(); ended.isOpen && open.at(level) != ended; level--) {
        if (open.at(level).is(Tag.SCOPE)) {
          return;
        }
        block = open.at(level).is(Tag.SPECIAL) ? open.at(level) : block;
      }
      if (block == null) {
        open.close(ended);
        active.remove(ended);
        return;
      }
      moveOut(block, ended);
    }
  }

  /** Turns {@code <b>1<div>2} into {@code <b>1</b><div><b>2}. */
  private void moveOut(Element block, Element ended) {
    Element bookmark = ended;
    Element moved = block;
    int level = open.levelOf(block) - 1;
    for (int passed = 0; open.at(level) != ended; level--, passed++) {
      Element between = open.at(level);
      int index = active.indexOf(between);
      open.remove(between);
      if (index >= 0 && passed >= MOST_COPIES) {
        active.remove(index);
      } else if (index >= 0) {
        Element copy = between.copy();
        active.set(index, copy);
        open.add(level, copy);
        bookmark = moved == block ? copy : bookmark;
        moved.detach();
        copy.append(moved);
        moved = copy;
      }
    }
    moved.detach();
    open.place(moved, open.at(level - 1));

    Element inner = ended.copy();
    for (Node child; (child = block.first) != null; ) {
      child.detach();
      inner.append(child);
    }
    block.append(inner);
    active.add(active.indexOf(bookmark) + 1, inner);
    active.remove(ended);
    open.remove(ended);
    open.add(open.levelOf(block) + 1, inner);
  }

  /**
   * Keeps no more than three entries that are equal to {@code added}. We compare attributes as they
   * are spelt, so if there are three with its tag, they must all be spelt alike.
   */
  private void forgetThirdAlike(Element added) {
    require(active.size() < MOST_ENTRIES);
    int found = 0;
    boolean alike = true;
    for (int index = active.size() - 1; index >= 0 && active.get(index) != null; index--) {
      Element other = active.get(index);
      if (other.tag == added.tag) {
        alike = alike && haveSameAttributes(other, added);
        if (++found == MOST_ALIKE) {
          require(alike && active.size() - index <= MOST_IN_REACH);
          active.remove(index);
          return;
        }
      }
    }
  }

  private boolean haveSameAttributes(Element one, Element other) {
    return Arrays.equals(
        html,
        one.attributesStart,
        one.attributesEnd,
        html,
        other.attributesStart,
        other.attributesEnd);
  }

  private int firstClosed() {
    int index = active.size();
    while (index > 0 && active.get(index - 1) != null && !active.get(index - 1).isOpen) {
      index--;
    }
    return index;
  }

  private Element last(Tag tag) {
    for (int index = active.size() - 1; index >= 0 && active.get(index) != null; index--) {
      if (active.get(index).tag == tag) {
        return active.get(index);
      }
    }
    return null;
  }
}
