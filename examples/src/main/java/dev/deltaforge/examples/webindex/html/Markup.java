package dev.deltaforge.examples.webindex.html;

import static dev.deltaforge.examples.webindex.html.Untidy.require;

/** Cuts a page into tags, comments and text for an {@link Outline}, or throws {@link Untidy}. */
final class Markup extends Characters {
  /** jsoup has limits of its own on these, far higher. */
  private static final int MOST_ATTRIBUTES = 100, LONGEST_REFERENCE = 40;

  private final Text text;
  private final Outline outline;
  private int nextReference = -1;

  Markup(String html, String url) {
    super(html);
    text = new Text(html.length(), url);
    outline = new Outline(text, html.regionMatches(true, 0, "<!DOCTYPE html>", 0, 15));
  }

  Html read() {
    // jsoup drops or replaces the first, and takes the second for the end of the page.
    require(html.indexOf(0) < 0 && html.indexOf(0xFFFF) < 0);
    while (at < html.length()) {
      if (peek() != '<') {
        readText();
      } else if (take('<') && isLetterOrDigit(peek())) {
        readStartTag();
      } else if (take('/')) {
        Tag tag = readName();
        skipSpace();
        require(take('>'));
        outline.end(tag);
      } else if (html.startsWith("!--", at)) {
        readComment();
      } else {
        require(startsWith("!doctype") ? outline.isEmpty() : at == 1 && startsWith("?xml "));
        at = find(">", at) + 1;
      }
    }
    return outline.finish();
  }

  private void readText() {
    int end = next('<');
    if (Text.isSpace(peek()) && !outline.takesSpace()) {
      skipSpace();
    }
    if (at < end) {
      outline.text();
    }
    while (at < end) {
      if (nextReference < at) {
        nextReference = next('&');
      }
      int literalEnd = Math.min(end, nextReference);
      text.append(html, at, literalEnd);
      at = literalEnd;
      if (at < end) {
        readReference();
      }
    }
  }

  private void readReference() {
    int start = at++;
    take('#');
    while (isLetterOrDigit(peek())) {
      at++;
    }
    take(';');
    require(at - start <= LONGEST_REFERENCE);
    String decoded = References.inText(html.substring(start, at));
    require(!decoded.isEmpty() && decoded.charAt(0) > ' ');
    text.append(decoded, 0, decoded.length());
  }

  private void readComment() {
    do {
      at = find("--", at + 1);
      require(!html.startsWith("--!>", at));
    } while (!html.startsWith("-->", at));
    at += "-->".length();
    outline.comment();
  }

  private void readStartTag() {
    Tag tag = readName();
    String href = null;
    String rel = null;
    for (int count = 0; skipSpace() != '>' && peek() != '/'; count++) {
      int name = at;
      for (char c; (c = peek()) > ' ' && c != '=' && c != '>' && c != '/' && c != '<'; ) {
        at++;
      }
      require(at > name && count < MOST_ATTRIBUTES);
      boolean isHref = tag.is(Tag.A) && href == null && spells(name, "href");
      boolean isRel = tag.is(Tag.A) && rel == null && spells(name, "rel");
      String value = readValue(isHref || isRel);
      href = isHref ? value : href;
      rel = isRel ? value : rel;
    }
    boolean closed = take('/');
    require(take('>') && (!closed || tag.is(Tag.VOID | Tag.SVG)));
    outline.start(tag);
    if (href != null) {
      text.startAnchor(href, rel == null ? "" : rel);
    }
    if (closed && !tag.is(Tag.VOID)) {
      outline.end(tag);
    } else if (tag.is(Tag.DATA)) {
      skipData(tag);
    } else if (tag.is(Tag.TEXTAREA)) {
      // The parser may drop a line break here.
      require(peek() != '\n' && peek() != '\r');
    }
  }

  /** Passes an attribute's value, if it has one, and returns it if it is wanted. */
  private String readValue(boolean wanted) {
    if (skipSpace() != '=') {
      return "";
    }
    at++;
    char quote = skipSpace();
    boolean quoted = quote == '"' || quote == '\'';
    int start = quoted ? ++at : at;
    if (quoted) {
      at = next(quote);
    } else {
      for (char c; (c = peek()) > ' ' && c != '>'; ) {
        at++;
      }
    }
    int end = at;
    require(quoted ? take(quote) : end > start);
    return wanted ? References.inAttribute(html.substring(start, end)) : "";
  }

  /** Stops at the element's end tag. A start tag of its kind could hide that. */
  private void skipData(Tag tag) {
    do {
      at = find("<", at) + 1;
      require(!startsWith(tag.name()));
    } while (!take('/') || !startsWith(tag.name()));
    require(readName().is(tag) && take('>'));
    outline.end(tag);
  }

  private Tag readName() {
    int start = at;
    long code = 0;
    for (char c; isLetterOrDigit(c = peek()); at++) {
      code = Tag.extend(code, c);
    }
    require(
        at - start <= Tag.LONGEST_NAME && (peek() == '>' || peek() == '/' || Text.isSpace(peek())));
    return Tag.of(code);
  }
}
