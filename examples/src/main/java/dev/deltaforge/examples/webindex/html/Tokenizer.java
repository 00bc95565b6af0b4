package dev.deltaforge.examples.webindex.html;

import static dev.deltaforge.examples.webindex.html.Unsupported.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.api.codec.Utf8;
import dev.deltaforge.examples.webindex.html.TreeBuilder.Content;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** Cuts a page into tags, comments and text for a {@link TreeBuilder}. */
final class Tokenizer extends Characters {
  /** jsoup drops those beyond 512. */
  private static final int MOST_ATTRIBUTES = 500;

  private static final long HREF = Words.of("href");

  private final TreeBuilder tree;
  private final Map<String, Tag> otherTags = new HashMap<>();

  /** Where the last search found a {@code -->}. So nothing is searched twice. */
  private int nextCommentEnd = -1;

  Tokenizer(Utf8 page, String url) {
    super(page);
    tree = new TreeBuilder(html, url);
  }

  Html read() {
    require(hasUsualCharacters());
    while (at < length) {
      readToken();
    }
    return tree.finish();
  }

  /** Must follow {@link #read}. */
  Head head() {
    return tree.head(html);
  }

  private void readToken() {
    if (html[at] != '<' || !is(html[at + 1], MARKUP)) {
      readText();
      if (at == length) {
        return;
      }
    }
    if (is(html[++at], LETTER)) {
      readStartTag();
    } else if (html[at] == '/' && is(html[at + 1], LETTER)) {
      tree.end(readEndTag());
    } else {
      readDeclaration();
    }
  }

  private void readText() {
    boolean hasReference = false;
    int end = at;
    while (true) {
      long word = Words.at(html, end);
      long stops = Words.below(word, 1) | Words.first(word, '<') | Words.first(word, '&');
      if (stops == 0) {
        end += Long.BYTES;
        continue;
      }
      end += Words.before(stops);
      if (html[end] == '<' ? is(html[end + 1], MARKUP) : end == length) {
        break;
      }
      hasReference |= html[end++] == '&';
    }
    tree.text(hasReference ? References.decode(html, at, end, false) : new Node.Run(html, at, end));
    at = end;
  }

  /** Reads a comment, a doctype, or anything else that counts as a comment. */
  private void readDeclaration() {
    int start = at - 1;
    if (startsWith("<!--", start)) {
      do {
        at = next('>', at + 1);
      } while (at < length
          && !startsWith("--", at - 2)
          && !(at >= start + "<!----!".length() && startsWith("--!", at - 3)));
    } else {
      require(!startsWith("</>", start));
      require(!startsWith("<![CDATA[", start) || !tree.isInForeignContent());
      at = find('>', at);
    }
    at++;
    if (html[start + 1] == '!' && hasWord(start + 2, "doctype")) {
      tree.doctype(new String(html, start, at - start, UTF_8));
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
      require(!startsWith("&#", at) && !startsWith("&NewLine", at));
      take('\r');
      take('\n');
    }
    if (content != Content.PREFORMATTED) {
      int end = content == Content.SCRIPT ? endOfScript() : endOfData(tag);
      boolean isText = content == Content.TEXT || content == Content.TEXT_AREA;
      tree.endContent(isText ? run(at, end, false) : null);
      at = end + 1;
      readEndTag();
    }
  }

  private int endOfData(Tag tag) {
    int end = find('<', at);
    while (html[end + 1] != '/' || !hasName(end + 2, tag)) {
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
      byte second = html[end + 1];
      if (second == '/' && hasName(end + 2, Tag.SCRIPT)) {
        if (!hidden) {
          return end;
        }
        hidden = false;
      } else if (inComment) {
        hidden |= hasName(end + 1, Tag.SCRIPT);
      } else if (second == '!' && startsWith("<!--", end)) {
        if (nextCommentEnd < end) {
          int found = next('>', end);
          while (found < length && !startsWith("--", found - 2)) {
            found = next('>', found + 1);
          }
          nextCommentEnd = found < length ? found - 2 : length;
        }
        commentEnd = nextCommentEnd;
      }
    }
  }

  private boolean hasName(int start, Tag tag) {
    return hasWord(start, tag.name) && is(html[start + tag.name.length()], ENDS_NAME);
  }

  /**
   * Passes the rest of a tag, and returns whether that ends in {@code />}.
   *
   * @param element receives the attributes that matter, unless it is null
   */
  private boolean readAttributes(Element element) {
    if (html[at] == '>') {
      at++;
      return false;
    }
    return readSomeAttributes(element);
  }

  private boolean readSomeAttributes(Element element) {
    int i = at;
    for (int count = 0; count < MOST_ATTRIBUTES; count++) {
      int name = afterSpace(i);
      byte first = html[name];
      i = name + 1;
      if (first == '>' || (first == '/' && html[i] == '>')) {
        at = first == '/' ? i + 1 : i;
        return first == '/';
      } else if (first == '/') {
        continue;
      }
      require(first != END);
      i = endOfAttributeName(i);
      int size = i - name;
      i = afterSpace(i);
      int start = i;
      int end = i;
      if (html[i] == '=') {
        i = afterSpace(i + 1);
        if (html[i] == '"' || html[i] == '\'') {
          start = i + 1;
          end = find(html[i], start);
          i = end + 1;
        } else {
          for (start = i; !is(html[i], ENDS_VALUE); ) {
            i++;
          }
          end = i;
        }
      }
      if (element != null && size <= 4) {
        keep(element, name, size, start, end);
      }
    }
    throw new Unsupported();
  }

  private int endOfAttributeName(int from) {
    for (int end = from; ; end++) {
      // Whatever ends a name is below '?'. The last byte is a candidate in any case.
      end += Words.before(Words.below(Words.at(html, end), '?') | Long.MIN_VALUE);
      if (is(html[end], ENDS_ATTRIBUTE)) {
        return end;
      }
    }
  }

  private void keep(Element element, int name, int size, int start, int end) {
    if (size == 4 && element.href == null && ((int) Words.at(html, name) | 0x20202020) == HREF) {
      element.href = run(start, end, true);
    } else if (size == 3 && element.rel == null && hasWord(name, "rel")) {
      element.rel = run(start, end, true);
    } else if (size == 4 && element.type == null && startsWith("type", name)) {
      // jsoup looks for a table's hidden inputs before it has lower-cased their attributes.
      element.type = run(start, end, true);
    }
  }

  /** It may see a {@code &} just beyond the end, which does no harm. */
  private Node.Run run(int start, int end, boolean inAttribute) {
    long references = 0;
    for (int i = start; i < end; i += Long.BYTES) {
      references |= Words.first(Words.at(html, i), '&');
    }
    return references == 0
        ? new Node.Run(html, start, end)
        : References.decode(html, start, end, inAttribute);
  }

  private Tag readName() {
    // Most names are short, in lower case, and end in a space or a '>'.
    long word = Words.at(html, at);
    int size = Words.before(Words.below(word, '0') | Words.first(word, '>')) % Long.BYTES;
    Tag known = Tag.ofWord(Words.head(word, size));
    if (known != null && is(html[at + size], ENDS_NAME)) {
      at += size;
      return known;
    }
    return readRareName(at);
  }

  private Tag readRareName(int start) {
    long code = 0;
    for (; is(html[at], ALPHANUMERIC); at++) {
      code = Tag.extend(code, (char) html[at]);
    }
    Tag known =
        is(html[at], ENDS_NAME) && at - start <= Tag.LONGEST_CODED_NAME ? Tag.of(code) : null;
    return known != null ? known : readOtherName(start);
  }

  private Tag readOtherName(int start) {
    for (byte c; !is(c = html[at], ENDS_NAME); at++) {
      require(c > ' ' && c <= '~');
    }
    return otherTags.computeIfAbsent(
        new String(html, start, at - start, UTF_8).toLowerCase(Locale.ROOT), Tag::new);
  }
}
