package dev.deltaforge.examples.webindex.html;

import static dev.deltaforge.examples.webindex.html.Unsupported.require;

import dev.deltaforge.examples.webindex.html.TreeBuilder.Content;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** Cuts a page into tags, comments and text for a {@link TreeBuilder}. */
final class Tokenizer extends Characters {
  /** jsoup drops those beyond 512. */
  private static final int MOST_ATTRIBUTES = 500;

  private final TreeBuilder tree;
  private final Map<String, Tag> otherTags = new HashMap<>();

  /** Where the last search found an {@code &}, and a {@code -->}. So nothing is searched twice. */
  private int nextReference = -1, nextCommentEnd = -1;

  Tokenizer(String html, String url) {
    super(html);
    tree = new TreeBuilder(html, url);
  }

  Html read() {
    // jsoup drops or replaces the first, and takes the second for the end of the page.
    require(html.indexOf(END) < 0 && html.indexOf(0xFFFF) < 0);
    while (at < html.length()) {
      if (!startsMarkup(at)) {
        readText();
      } else if (isLetter(charAt(++at))) {
        readStartTag();
      } else if (peek() == '/' && isLetter(charAt(at + 1))) {
        tree.end(readEndTag());
      } else {
        readDeclaration();
      }
    }
    return tree.finish();
  }

  private boolean startsMarkup(int index) {
    if (charAt(index) != '<') {
      return false;
    }
    char second = charAt(index + 1);
    return isLetter(second) || second == '/' || second == '!' || second == '?';
  }

  private void readText() {
    int end = at;
    do {
      end = next('<', end + 1);
    } while (end < html.length() && !startsMarkup(end));
    tree.text(runUpTo(end));
  }

  private Node.Run runUpTo(int end) {
    int start = at;
    at = end;
    if (nextReference < start) {
      nextReference = next('&', start);
    }
    if (nextReference >= end) {
      return new Node.Run(html, start, end);
    }
    String decoded = References.inText(html.substring(start, end));
    return new Node.Run(decoded, 0, decoded.length());
  }

  /** Reads a comment, a doctype, or anything else that counts as a comment. */
  private void readDeclaration() {
    int start = at - 1;
    if (html.startsWith("<!--", start)) {
      do {
        at = next('>', at + 1);
      } while (at < html.length()
          && !html.startsWith("--", at - 2)
          && !(at >= start + "<!----!".length() && html.startsWith("--!", at - 3)));
    } else {
      require(!html.startsWith("</>", start));
      require(!html.startsWith("<![CDATA[", start) || !tree.isInForeignContent());
      at = find('>', at);
    }
    at++;
    if (charAt(start + 1) == '!' && hasWord(start + 2, "doctype")) {
      tree.doctype(html.substring(start, at));
    } else {
      tree.comment();
    }
  }

  private void readStartTag() {
    Element element = new Element(readName());
    element.attributesStart = at;
    boolean selfClosing = readAttributes(element.is(Tag.HAS_ATTRIBUTES) ? element : null);
    element.attributesEnd = at;
    Content content = tree.start(element, selfClosing);
    if (content != Content.MARKUP) {
      readContent(element.tag, content);
    }
  }

  private Tag readEndTag() {
    at++;
    Tag tag = readName();
    readAttributes(null);
    return tag;
  }

  private void readContent(Tag tag, Content content) {
    if (content == Content.PREFORMATTED || content == Content.TEXT_AREA) {
      require(!html.startsWith("&#", at) && !html.startsWith("&NewLine", at));
      take('\r');
      take('\n');
    }
    if (content != Content.PREFORMATTED) {
      int end = content == Content.SCRIPT ? endOfScript() : endOfData(tag);
      boolean isText = content == Content.TEXT || content == Content.TEXT_AREA;
      tree.endContent(isText ? runUpTo(end) : null);
      at = end + 1;
      readEndTag();
    }
  }

  private int endOfData(Tag tag) {
    int end = find('<', at);
    while (charAt(end + 1) != '/' || !hasName(end + 2, tag)) {
      end = find('<', end + 1);
    }
    return end;
  }

  /** Within a comment in a script, a start tag of another script hides the next end tag. */
  private int endOfScript() {
    int commentEnd = -1;
    boolean hidden = false;
    for (int end = find('<', at); ; end = find('<', end + 1)) {
      boolean inComment = end < commentEnd;
      hidden &= inComment;
      char second = charAt(end + 1);
      if (second == '/' && hasName(end + 2, Tag.SCRIPT)) {
        if (!hidden) {
          return end;
        }
        hidden = false;
      } else if (inComment) {
        hidden |= hasName(end + 1, Tag.SCRIPT);
      } else if (second == '!' && html.startsWith("<!--", end)) {
        if (nextCommentEnd < end) {
          int found = html.indexOf("-->", end);
          nextCommentEnd = found < 0 ? html.length() : found;
        }
        commentEnd = nextCommentEnd;
      }
    }
  }

  private boolean hasName(int start, Tag tag) {
    return hasWord(start, tag.name) && endsName(charAt(start + tag.name.length()));
  }

  /**
   * Passes the rest of a tag, and returns whether that ends in {@code />}.
   *
   * @param element receives the attributes that matter, unless it is null
   */
  private boolean readAttributes(Element element) {
    for (int count = 0; count < MOST_ATTRIBUTES; count++) {
      char first = skipSpace();
      require(first != END);
      int name = at++;
      if (first == '>' || (first == '/' && take('>'))) {
        return first == '/';
      }
      if (first == '/') {
        continue;
      }
      for (char c; (c = peek()) > '>' || (c != '=' && !endsName(c)); ) {
        at++;
      }
      if (element == null) {
        readValue(false);
      } else if (element.href == null && spells(name, "href")) {
        element.href = readValue(true);
      } else if (element.rel == null && spells(name, "rel")) {
        element.rel = readValue(true);
      } else if (element.type == null && spells(name, "type") && html.startsWith("type", name)) {
        // jsoup looks for a table's hidden inputs before it has lower-cased their attributes.
        element.type = readValue(true);
      } else {
        readValue(false);
      }
    }
    throw new Unsupported();
  }

  /** Passes an attribute's value, if it has one, and returns it if it is wanted. */
  private String readValue(boolean wanted) {
    if (skipSpace() != '=') {
      return "";
    }
    at++;
    char quote = skipSpace();
    int start = at;
    int end;
    if (quote == '"' || quote == '\'') {
      end = find(quote, ++start);
      at = end + 1;
    } else {
      for (char c; (c = peek()) != '>' && c != END && !isSpace(c); ) {
        at++;
      }
      end = at;
    }
    return wanted ? References.inAttribute(html.substring(start, end)) : "";
  }

  private Tag readName() {
    int start = at;
    long code = 0;
    char c;
    for (; isLetterOrDigit(c = peek()); at++) {
      code = Tag.extend(code, c);
    }
    Tag known = endsName(c) && at - start <= Tag.LONGEST_CODED_NAME ? Tag.of(code) : null;
    return known != null ? known : readOtherName(start);
  }

  private Tag readOtherName(int start) {
    for (char c; !endsName(c = peek()); at++) {
      require(c > ' ' && c <= '~');
    }
    return otherTags.computeIfAbsent(html.substring(start, at).toLowerCase(Locale.ROOT), Tag::new);
  }
}
