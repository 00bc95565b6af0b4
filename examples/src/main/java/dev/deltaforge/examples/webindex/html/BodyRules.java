package dev.deltaforge.examples.webindex.html;

import static dev.deltaforge.examples.webindex.html.Unsupported.require;

import java.util.regex.Pattern;

/** The standard's rules for tags and text "in body". */
final class BodyRules {
  /** The usual doctypes, with none of which jsoup enters quirks mode. */
  private static final Pattern STANDARD_DOCTYPE =
      Pattern.compile("(?i)<!doctype +html( +public +\"-//[^\"]*\"([ \t\r\n]*\"[^\"]*\")?)? *>");

  /** It is matched again for each table in a paragraph, so it must be short. */
  private static final int LONGEST_DOCTYPE = 200;

  /** jsoup looks this far out for the definition that a new one ends. */
  private static final int DEFINITION_REACH = 24;

  private final OpenElements open;
  private final Formatting formatting;

  /** Null if the page does not start with one. */
  private String doctype;

  /** The form that has had no end tag yet, if any. It need not be open. */
  private Element form;

  BodyRules(OpenElements open, Formatting formatting) {
    this.open = open;
    this.formatting = formatting;
  }

  void setDoctype(String doctype) {
    this.doctype = doctype;
  }

  void text(Node.Run run) {
    formatting.reopen();
    open.place(run, open.current());
  }

  void start(Element element) {
    switch (element.tag.kind) {
      case ANCHOR, FORMATTING -> formatting.start(element);
      case IGNORED -> {}
      case FORM -> {
        if (admitsForm(element)) {
          open.closeParagraph();
          open.insert(element);
        }
      }
      case SELECT -> {
        if (!open.close(Tag.SELECT, Tag.SCOPE)) {
          formatting.reopen();
          open.insert(element);
        }
      }
      case OBJECT -> {
        formatting.reopen();
        open.insert(element);
        formatting.addMarker();
      }
      case TEMPLATE -> {
        open.append(element);
        formatting.addMarker();
      }
      case SECTION, PARAGRAPH -> {
        open.closeParagraph();
        open.insert(element);
      }
      case INLINE, FOREIGN -> {
        formatting.reopen();
        open.insert(element);
      }
      default -> {
        makeWayFor(element.tag);
        open.insert(element);
      }
    }
  }

  void end(Tag tag) {
    switch (tag.kind) {
      case ANCHOR, FORMATTING -> formatting.end(tag);
      case SECTION, DEFINITION, BUTTON, SELECT -> open.close(tag, Tag.SCOPE);
      case LIST_ITEM -> open.close(tag, Tag.SCOPE | Tag.LIST_SCOPE);
      case PARAGRAPH -> {
        if (!open.closeParagraph()) {
          open.place(new Element(Tag.P), open.current());
        }
      }
      case HEADING -> endHeading();
      case FORM -> endForm();
      case OBJECT, TEMPLATE -> {
        if (open.close(tag, tag == Tag.TEMPLATE ? 0 : Tag.SCOPE)) {
          formatting.clearToMarker();
          // What a template leaves unclosed could be reopened in the head, or in another template.
          require(tag != Tag.TEMPLATE || !formatting.hasClosedElements());
        }
      }
      default -> {
        if (tag == Tag.BR) {
          start(new Element(Tag.BR));
        } else {
          open.close(tag, Tag.SPECIAL);
        }
      }
    }
  }

  /** Returns whether a form may start here. Outside templates, forms do not nest. */
  boolean admitsForm(Element started) {
    if (open.find(Tag.TEMPLATE, 0) != null) {
      return true;
    }
    form = form == null ? started : form;
    return form == started;
  }

  /** Closes and reopens whatever the start of such an element implies. */
  private void makeWayFor(Tag tag) {
    switch (tag.kind) {
      case HEADING -> {
        open.closeParagraph();
        if (open.current().is(Tag.HEADING)) {
          open.pop();
        }
      }
      case LIST_ITEM -> endItem(tag.kind, 0);
      case DEFINITION -> endItem(tag.kind, Math.max(0, open.top() - DEFINITION_REACH));
      case BUTTON, INPUT -> {
        open.close(tag == Tag.BUTTON ? Tag.BUTTON : Tag.SELECT, Tag.SCOPE);
        require(tag != Tag.BUTTON || open.find(Tag.BUTTON, Tag.SCOPE) == null);
        formatting.reopen();
      }
      case OPTION -> {
        if (open.find(Tag.SELECT, Tag.SCOPE) != null) {
          open.closeOpenEnded(tag == Tag.OPTION ? Tag.OPTGROUP : null);
        } else if (open.current().tag == Tag.OPTION) {
          open.pop();
        }
        formatting.reopen();
      }
      case RULE -> {
        open.closeParagraph();
        closeOpenEndedWithin(Tag.SELECT);
      }
      case RUBY_TEXT -> closeOpenEndedWithin(Tag.RUBY);
      case TABLE -> {
        // In quirks mode, a paragraph may hold a table.
        if (doctype != null && open.closeParagraph()) {
          require(
              doctype.length() <= LONGEST_DOCTYPE && STANDARD_DOCTYPE.matcher(doctype).matches());
        }
      }
      default -> require(tag.kind == Tag.Kind.PLAIN);
    }
  }

  private void closeOpenEndedWithin(Tag outer) {
    if (open.find(outer, Tag.SCOPE) != null) {
      open.closeOpenEnded(null);
    }
  }

  private void endItem(Tag.Kind kind, int outermostLevel) {
    for (int level = open.top(); level >= outermostLevel; level--) {
      Element outer = open.at(level);
      if (outer.tag.kind == kind) {
        open.close(outer);
        break;
      }
      boolean passable = outer.tag == Tag.DIV || outer.tag == Tag.P || outer.tag == Tag.ADDRESS;
      if (outer.is(Tag.SPECIAL) && !passable) {
        break;
      }
    }
    open.closeParagraph();
  }

  /** The end tag of any heading closes any other. */
  private void endHeading() {
    int level = open.top();
    while (!open.at(level).is(Tag.HEADING | Tag.SCOPE)) {
      level--;
    }
    if (open.at(level).is(Tag.HEADING)) {
      open.close(open.at(level));
    }
  }

  private void endForm() {
    if (open.find(Tag.TEMPLATE, 0) != null) {
      open.close(Tag.FORM, Tag.SCOPE);
      return;
    }
    if (form != null && open.find(Tag.FORM, Tag.SCOPE) != null) {
      open.closeOpenEnded(null);
      if (form.isOpen) {
        require(form == open.find(Tag.FORM, Tag.SCOPE));
        open.remove(form);
      }
    }
    form = null;
  }
}
