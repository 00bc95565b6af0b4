package dev.deltaforge.examples.webindex.html;

import static dev.deltaforge.examples.webindex.html.Untidy.require;

/**
 * The elements that are open at one point of a page. The page is <i>tidy</i> while each element
 * stands where it may, and ends with its own end tag unless it needs none. The parser then moves,
 * copies and drops nothing, so the text of its tree comes in the order of the page.
 */
final class Outline {
  private static final int DEEPEST = 100;

  /** Within these, an end tag that ends nothing may yet have an effect. */
  private static final int OWN_RULES = Tag.ISLAND | Tag.SELECT | Tag.TEXT_ONLY | Tag.COLUMNS;

  private static final Tag BODY = new Tag("body", 0, Tag.BLOCK, 0);

  private final Text text;
  private final boolean modern;
  private final Tag[] open = new Tag[DEEPEST];
  private final boolean[] hasBlock = new boolean[DEEPEST];

  /** The traits of each open element and of all those around it. */
  private final int[] within = new int[DEEPEST];

  private int depth;
  private int paragraphs;
  private boolean pastBody;

  /** Only in a {@code modern} page is a table sure to end a paragraph. */
  Outline(Text text, boolean modern) {
    this.text = text;
    this.modern = modern;
    open[0] = BODY;
  }

  boolean isEmpty() {
    return depth == 0;
  }

  void start(Tag tag) {
    if (tag.is(Tag.FRAME)) {
      require(isEmpty());
      return;
    }
    if (tag.parents() != 0) {
      while (!open[depth].is(tag.parents())) {
        endSilently();
      }
    } else {
      require(!open[depth].is(Tag.GRID | Tag.SELECT | Tag.GROUP | Tag.SVG | Tag.TEXT_ONLY));
    }
    if (tag.is(Tag.ENDS_PARAGRAPH) && paragraphs > 0) {
      require(open[depth].is(Tag.P) && (modern || !tag.is(Tag.TABLE)));
      endSilently();
    }
    require(!(tag.is(Tag.HEADING) && open[depth].is(Tag.HEADING)));
    require(!(tag.is(Tag.ISLAND) && isWithin(Tag.ISLAND)));
    require(!(tag.is(Tag.SINGLE) && isOpen(tag)));
    push(tag);
    if (tag.is(Tag.VOID)) {
      pop();
    }
  }

  void end(Tag tag) {
    if (tag.is(Tag.FRAME)) {
      require(!isWithin(OWN_RULES));
      pastBody |= !tag.is(Tag.HEAD);
    } else if (open[depth].is(tag)) {
      pop();
    } else if (isOpen(tag)) {
      require(tag.is(Tag.BLOCK | Tag.SELECT));
      while (!open[depth].is(tag)) {
        endSilently();
      }
      pop();
    } else {
      stray(tag);
    }
  }

  void comment() {
    require(!open[depth].is(Tag.TEXT_ONLY));
    text.doubtOwedSpace();
  }

  /** Meets white space, and returns whether that is text of the open element. */
  boolean takesSpace() {
    if (pastBody) {
      require(!isWithin(Tag.KEEPS_SPACES));
      text.doubtSpace();
    }
    // In a grid it lies between blocks, and shows only in an anchor that keeps its spaces.
    return !pastBody && (!open[depth].is(Tag.GRID) || isWithin(Tag.KEEPS_SPACES));
  }

  void text() {
    require(!open[depth].is(Tag.GRID));
    text.startRun(isWithin(Tag.KEEPS_SPACES));
  }

  Html finish() {
    require(!isWithin(Tag.TEXT_ONLY));
    while (!isEmpty()) {
      pop();
    }
    return text.finish();
  }

  /** An end tag that ends nothing is ignored, or stands for an empty paragraph. */
  private void stray(Tag tag) {
    require(!isWithin(OWN_RULES));
    require(!tag.is(Tag.VOID | Tag.HEADING | Tag.GRID));
    // After a cell's end tag of the wrong kind, jsoup reads the rest of the cell as a row.
    require(tag.parents() != Tag.ROW || !isWithin(Tag.ROW));
    if (tag.is(Tag.P)) {
      start(tag);
      pop();
    }
  }

  private void endSilently() {
    require(open[depth].is(Tag.OPEN_ENDED) && !isWithin(Tag.ISLAND));
    pop();
  }

  private void push(Tag tag) {
    hasBlock[depth] |= tag.is(Tag.BLOCK);
    require(++depth < DEEPEST);
    open[depth] = tag;
    hasBlock[depth] = false;
    within[depth] = within[depth - 1] | tag.traits();
    paragraphs += tag.is(Tag.P) ? 1 : 0;
    text.enter(tag);
  }

  private void pop() {
    Tag tag = open[depth];
    paragraphs -= tag.is(Tag.P) ? 1 : 0;
    text.leave(tag, hasBlock[depth--]);
  }

  private boolean isWithin(int traits) {
    return (within[depth] & traits) != 0;
  }

  private boolean isOpen(Tag tag) {
    int level = depth;
    while (level > 0 && !open[level].is(tag)) {
      level--;
    }
    return level > 0;
  }
}
