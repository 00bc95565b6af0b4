package dev.deltaforge.examples.webindex.html;

import static dev.deltaforge.examples.webindex.html.Unsupported.require;

/**
 * The standard's rules for tags and text in a table. Each method that returns a boolean says
 * whether it has dealt with its token. If not, the {@link BodyRules} apply.
 */
final class TableRules {
  private final OpenElements open;
  private final Formatting formatting;
  private final BodyRules body;

  TableRules(OpenElements open, Formatting formatting, BodyRules body) {
    this.open = open;
    this.formatting = formatting;
    this.body = body;
  }

  /** Returns whether the current element is, or is in, a table. */
  boolean apply() {
    return context().is(Tag.TABLE_PART | Tag.GRID);
  }

  boolean text(Node.Run run) {
    if (context() == Tag.COLGROUP && !run.isBlank()) {
      int start = run.firstNonSpace();
      open.current().append(new Node.Run(run.source, run.start, start));
      run.start = start;
      open.pop();
    }
    boolean stays = (open.current().is(Tag.GRID) || context() == Tag.COLGROUP) && run.isBlank();
    if (stays) {
      open.current().append(run);
    }
    return stays;
  }

  boolean start(Element element) {
    Tag tag = element.tag;
    if (tag.is(Tag.TABLE_PART)) {
      startPart(element);
      return true;
    }
    if (context() == Tag.COLGROUP && tag != Tag.HTML && tag != Tag.TEMPLATE) {
      open.pop();
    }
    if (!context().is(Tag.GRID)) {
      return false;
    }
    if (tag == Tag.TABLE) {
      open.close(Tag.TABLE, 0);
      return apply() && start(element);
    }
    if (tag == Tag.FORM) {
      if (body.admitsForm(element)) {
        open.current().append(element);
      }
      return true;
    }
    boolean hidden = tag == Tag.INPUT && Characters.equalsInAnyCase(element.type, "hidden");
    boolean stays = hidden || tag == Tag.SCRIPT || tag == Tag.STYLE || tag == Tag.NOSCRIPT;
    if (stays) {
      open.append(element);
    }
    return stays;
  }

  boolean end(Tag tag) {
    if (context() == Tag.COLGROUP && tag != Tag.COL && tag != Tag.TEMPLATE) {
      open.pop();
    }
    if (tag != Tag.TABLE && !tag.is(Tag.TABLE_PART)) {
      return tag == Tag.BODY || tag == Tag.HTML;
    }
    Element ended = open.find(tag, Tag.TABLE_SCOPE);
    // After a cell's end tag of the wrong kind, jsoup reads the rest of the cell as a row.
    require(ended != null || !tag.is(Tag.CELL) || !context().is(Tag.CELL));
    while (ended != null && ended.isOpen) {
      closeContext();
    }
    return true;
  }

  /** Closes the parts that cannot hold this one, and supplies those that it lacks around it. */
  private void startPart(Element part) {
    Tag tag = part.tag;
    while (context() != Tag.TABLE && !mayHold(context(), tag)) {
      closeContext();
    }
    while (open.current().tag != context()) {
      open.pop();
    }
    if (context() == Tag.TABLE && tag == Tag.COL) {
      open.append(new Element(Tag.COLGROUP));
    } else if (context() == Tag.TABLE && (tag == Tag.TR || tag.is(Tag.CELL))) {
      open.append(new Element(Tag.TBODY));
    }
    if (context() != Tag.TR && tag.is(Tag.CELL)) {
      open.append(new Element(Tag.TR));
    }
    open.append(part);
    if (tag.is(Tag.SCOPE)) {
      formatting.addMarker();
    }
  }

  private static boolean mayHold(Tag outer, Tag part) {
    return outer.is(Tag.ROW_GROUP)
        ? part == Tag.TR || part.is(Tag.CELL)
        : (outer == Tag.TR && part.is(Tag.CELL)) || (outer == Tag.COLGROUP && part == Tag.COL);
  }

  private void closeContext() {
    Tag closed = context();
    open.close(closed, 0);
    if (closed == Tag.CAPTION || closed.is(Tag.CELL)) {
      formatting.clearToMarker();
    }
  }

  private Tag context() {
    return open.current().context;
  }
}
