package dev.deltaforge.examples.webindex.html;

import static dev.deltaforge.examples.webindex.html.Unsupported.require;

import java.util.Arrays;

/** The standard's stack of open elements, whose innermost one receives the next node. */
final class OpenElements {
  /** At 512, jsoup starts to close elements. */
  private static final int DEEPEST = 500;

  private static final int SETS_CONTEXT = Tag.TABLE_PART | Tag.TABLE_SCOPE;

  private Element[] stack = new Element[32];
  private int top;

  /** Spares the search for a paragraph that nearly every block starts with. */
  private int paragraphs;

  OpenElements(Element root) {
    root.context = root.tag;
    stack[0] = root;
  }

  Element current() {
    return stack[top];
  }

  int top() {
    return top;
  }

  Element at(int level) {
    return stack[level];
  }

  int levelOf(Element open) {
    int level = top;
    while (stack[level] != open) {
      level--;
    }
    return level;
  }

  /** Returns the innermost element with this tag, or null if one of those traits hides it. */
  Element find(Tag tag, int hiddenBy) {
    for (int level = top; level > 0; level--) {
      if (stack[level].tag == tag) {
        return stack[level];
      }
      if (stack[level].is(hiddenBy)) {
        break;
      }
    }
    return null;
  }

  /** Closes what {@link #find} finds, and returns whether there was any. */
  boolean close(Tag tag, int hiddenBy) {
    Element found = find(tag, hiddenBy);
    if (found != null) {
      close(found);
    }
    return found != null;
  }

  /** Closes an open element and all those within it. */
  void close(Element open) {
    while (open.isOpen) {
      pop();
    }
  }

  boolean closeParagraph() {
    return paragraphs > 0 && close(Tag.P, Tag.SCOPE | Tag.BUTTON_SCOPE);
  }

  /** Closes the innermost elements that need no end tag, up to one with the given tag, if any. */
  void closeOpenEnded(Tag except) {
    while (current().is(Tag.OPEN_ENDED) && current().tag != except) {
      pop();
    }
  }

  void pop() {
    Element closed = stack[top--];
    closed.isOpen = false;
    paragraphs -= closed.tag == Tag.P ? 1 : 0;
  }

  /** Adds an element to the current one, and opens it unless it is void. */
  void append(Element element) {
    current().append(element);
    open(element);
  }

  /** As {@link #append}, but for an element that has no place among the rows of a table. */
  void insert(Element element) {
    place(element, current());
    open(element);
  }

  /** Adds a node to {@code parent}, or before its table if it is a grid: "foster parenting". */
  void place(Node node, Element parent) {
    if (parent.is(Tag.GRID)) {
      Element table = find(Tag.TABLE, 0);
      table.parent.insert(node, table);
    } else {
      parent.append(node);
    }
  }

  /** Takes an element that is no paragraph off the stack, and leaves those within it open. */
  void remove(Element open) {
    int level = levelOf(open);
    System.arraycopy(stack, level + 1, stack, level, top-- - level);
    open.isOpen = false;
  }

  /** Puts an element that is no paragraph on the stack at this level. */
  void add(int level, Element element) {
    makeRoom();
    System.arraycopy(stack, level, stack, level + 1, ++top - level);
    stack[level] = element;
    element.isOpen = true;
    element.context = stack[level - 1].context;
  }

  private void open(Element element) {
    if (!element.is(Tag.VOID)) {
      makeRoom();
      element.isOpen = true;
      element.context = element.is(SETS_CONTEXT) ? element.tag : current().context;
      paragraphs += element.tag == Tag.P ? 1 : 0;
      stack[++top] = element;
    }
  }

  private void makeRoom() {
    require(top < DEEPEST);
    if (top + 1 == stack.length) {
      stack = Arrays.copyOf(stack, 2 * stack.length);
    }
  }
}
