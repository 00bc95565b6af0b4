package dev.deltaforge.examples.webindex.html;

import static dev.deltaforge.examples.webindex.html.Unsupported.require;

/**
 * Builds a page's tree from its tokens, by handing each to the rules for its place. The tree lacks
 * only what cannot affect the text or the anchors, such as the {@code <head>} element.
 */
final class TreeBuilder {
  /** How the tokenizer must read what follows a start tag. */
  enum Content {
    MARKUP,
    /** Markup, of which a first line break is dropped. */
    PREFORMATTED,
    /** Text up to the end tag. */
    TEXT,
    /** The same, of which a first line break is dropped. */
    TEXT_AREA,
    /** Anything up to the end tag. */
    DATA,
    /** The same, but a comment in it may hide an end tag. */
    SCRIPT
  }

  private enum Place {
    START,
    HEAD,
    AFTER_HEAD,
    BODY,
    AFTER_BODY
  }

  private final Element root = new Element(Tag.HTML);
  private final OpenElements open = new OpenElements(root);
  private final ForeignRules foreign = new ForeignRules(open);
  private final BodyRules body;
  private final TableRules table;
  private final String url;
  private Place place = Place.START;
  private String base = "";

  /** While this is open, jsoup nests tags just as they come, and repairs nothing. */
  private Element noscript;

  TreeBuilder(byte[] html, String url) {
    this.url = url;
    Formatting formatting = new Formatting(html, open);
    body = new BodyRules(open, formatting);
    table = new TableRules(open, formatting, body);
  }

  Html finish() {
    return Text.of(root, base.isEmpty() ? url : base);
  }

  Head head(byte[] html) {
    return Head.of(root, html, base.isEmpty() ? url : base);
  }

  boolean isInForeignContent() {
    return foreign.apply();
  }

  void doctype(String doctype) {
    if (place == Place.START) {
      body.setDoctype(doctype);
      place = Place.HEAD;
    }
  }

  void comment() {
    if (place != Place.AFTER_BODY) {
      open.current().append(new Node());
    }
  }

  void text(Node.Run run) {
    if (noscript != null || foreign.apply()) {
      open.current().append(run);
      return;
    }
    if (isOutsideBody()) {
      run.start = run.firstNonSpace();
      if (run.start == run.end) {
        return;
      }
      enterBody();
    }
    if (!table.apply() || !table.text(run)) {
      body.text(run);
    }
  }

  /** Takes the content, if it is text, and the end tag of an element that holds no markup. */
  void endContent(Node.Run run) {
    if (run != null) {
      open.current().append(run);
    }
    open.pop();
  }

  Content start(Element element, boolean selfClosing) {
    Tag tag = element.tag;
    if (noscript != null) {
      return startInNoscript(element, selfClosing);
    }
    if (foreign.apply() && foreign.start(element, selfClosing)) {
      return Content.MARKUP;
    }
    if (isOutsideBody() && !startOutsideBody(tag)) {
      return Content.MARKUP;
    }
    // A template that starts with a part of a table has rules of its own.
    require(!tag.is(Tag.TABLE_PART) || open.current().tag != Tag.TEMPLATE);
    if (!table.apply() || !table.start(element)) {
      body.start(element);
    }
    if (tag == Tag.NOSCRIPT) {
      noscript = element;
    } else if (tag.kind == Tag.Kind.FOREIGN) {
      foreign.enter(element, selfClosing);
    } else if (tag == Tag.BASE && element.href != null && base.isEmpty()) {
      base = Html.resolve(url, element.href.decode());
    } else if (tag.is(Tag.DATA)) {
      return tag == Tag.SCRIPT ? Content.SCRIPT : Content.DATA;
    } else if (tag.is(Tag.TEXT_ONLY)) {
      return tag == Tag.TITLE ? Content.TEXT : Content.TEXT_AREA;
    }
    return tag.is(Tag.KEEPS_SPACES) ? Content.PREFORMATTED : Content.MARKUP;
  }

  void end(Tag tag) {
    if (noscript != null) {
      endInNoscript(tag);
      return;
    }
    if ((foreign.apply() && foreign.end(tag)) || (isOutsideBody() && !endOutsideBody(tag))) {
      return;
    }
    require(tag == Tag.TEMPLATE || open.current().tag != Tag.TEMPLATE);
    if (table.apply() && table.end(tag)) {
      return;
    }
    if (tag == Tag.BODY || tag == Tag.HTML) {
      require(open.find(Tag.TEMPLATE, 0) == null);
      if (tag == Tag.HTML || open.find(Tag.BODY, Tag.SCOPE) != null) {
        place = Place.AFTER_BODY;
      }
    } else {
      body.end(tag);
    }
  }

  /** Within a template in the head, the rules are those of the body. */
  private boolean isOutsideBody() {
    return place != Place.BODY && (place == Place.AFTER_BODY || open.top() == 0);
  }

  /** Returns whether the tag makes an element, in the head or in a body that it starts. */
  private boolean startOutsideBody(Tag tag) {
    place = place == Place.START ? Place.HEAD : place;
    if (tag == Tag.HTML || (tag == Tag.HEAD && place != Place.AFTER_BODY)) {
      return false;
    }
    require(tag != Tag.TEMPLATE || place != Place.AFTER_HEAD);
    boolean inHead = tag.is(Tag.METADATA) || (tag == Tag.NOSCRIPT && place == Place.HEAD);
    if (!inHead || place == Place.AFTER_BODY) {
      enterBody();
    }
    return true;
  }

  /** Returns whether the tag leads into the body. */
  private boolean endOutsideBody(Tag tag) {
    if (place == Place.AFTER_BODY || tag == Tag.BODY || tag == Tag.HTML || tag == Tag.BR) {
      enterBody();
      return true;
    }
    place = tag == Tag.HEAD || place == Place.AFTER_HEAD ? Place.AFTER_HEAD : Place.HEAD;
    return false;
  }

  private void enterBody() {
    if (place != Place.AFTER_BODY) {
      open.append(new Element(Tag.BODY));
    }
    place = Place.BODY;
  }

  private Content startInNoscript(Element element, boolean selfClosing) {
    require(element.tag.kind != Tag.Kind.UNSUPPORTED);
    open.append(element);
    if (!element.is(Tag.DATA | Tag.TEXT_ONLY)) {
      return Content.MARKUP;
    }
    if (selfClosing) {
      open.pop();
      return Content.MARKUP;
    }
    return element.is(Tag.DATA) ? Content.DATA : Content.TEXT;
  }

  private void endInNoscript(Tag tag) {
    int level = open.top();
    while (open.at(level) != noscript && (open.at(level).tag != tag || tag == Tag.NOSCRIPT)) {
      level--;
    }
    if (open.at(level).tag == tag) {
      open.close(open.at(level));
      noscript = tag == Tag.NOSCRIPT ? null : noscript;
    }
  }
}
