package dev.deltaforge.examples.webindex.html;

import static dev.deltaforge.examples.webindex.html.Unsupported.require;

/**
 * The standard's rules for SVG and MathML. We support no HTML within them, so their elements are
 * always the innermost open ones.
 */
final class ForeignRules {
  /** The traits of an element whose children would be HTML again. */
  private static final int HOLDS_HTML = Tag.SCOPE | Tag.SPECIAL;

  private final OpenElements open;

  /** The outermost element of the last drawing or formula. */
  private Element root;

  ForeignRules(OpenElements open) {
    this.open = open;
  }

  boolean apply() {
    return root != null && root.isOpen;
  }

  /** Takes an {@code <svg>} or a {@code <math>} that was just inserted into HTML. */
  void enter(Element element, boolean selfClosing) {
    root = element;
    element.traits = Tag.BLOCK;
    if (selfClosing) {
      open.pop();
    }
  }

  /** Returns false if the tag ends the foreign content, and must be read as HTML. */
  boolean start(Element element, boolean selfClosing) {
    require(!open.current().is(HOLDS_HTML) && element.tag != Tag.FONT);
    if (element.tag.is(Tag.BREAKS_OUT)) {
      leave();
      return false;
    }
    element.traits = root.tag == Tag.SVG ? inSvg(element.tag) : inMath(element.tag);
    open.append(element);
    if (selfClosing) {
      open.pop();
    }
    return true;
  }

  /** Returns false if the tag must be read as HTML. */
  boolean end(Tag tag) {
    if (tag == Tag.BR || tag == Tag.P) {
      require(!open.current().is(HOLDS_HTML));
      leave();
      return false;
    }
    int level = open.top();
    while (open.at(level).tag != tag && open.at(level) != root) {
      level--;
    }
    if (open.at(level).tag == tag) {
      open.close(open.at(level));
      return true;
    }
    require(tag != Tag.BODY && tag != Tag.HTML && tag != Tag.FORM && !tag.is(Tag.TABLE_PART));
    // An element of HTML could be confused with a foreign one of the same name.
    require(!open.current().is(HOLDS_HTML) && tag.kind != Tag.Kind.ANCHOR && tag != Tag.TABLE);
    require(tag.kind != Tag.Kind.FORMATTING);
    return false;
  }

  private void leave() {
    open.close(root);
  }

  private static int inSvg(Tag tag) {
    require(tag != Tag.SCRIPT);
    return switch (tag.name) {
      case "svg", "femerge", "femergenode" -> Tag.BLOCK;
      case "desc", "foreignobject", "title" -> HOLDS_HTML;
      default -> 0;
    };
  }

  private static int inMath(Tag tag) {
    return switch (tag.name) {
      case "math" -> Tag.BLOCK;
      case "annotation-xml", "mi", "mn", "mo", "ms", "mtext" -> HOLDS_HTML;
      default -> 0;
    };
  }
}
