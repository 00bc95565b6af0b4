package dev.deltaforge.examples.webindex.html;

import java.util.HashMap;
import java.util.Map;

/**
 * An element's name, and what jsoup's parser and {@code text()} make of it in HTML. Within a page
 * there is one instance for each name.
 */
final class Tag {
  /** Has a space before it and after it. */
  static final int BLOCK = 1;

  /** Has a space after it, and one before it if it holds text. */
  static final int WIDGET = 1 << 1;

  static final int VOID = 1 << 2;

  /** Holds neither markup nor text, but data, as a script does. */
  static final int DATA = 1 << 3;

  /** Holds text, but no markup. */
  static final int TEXT_ONLY = 1 << 4;

  static final int KEEPS_SPACES = 1 << 5;

  /** May stand before the body without starting it. */
  static final int METADATA = 1 << 6;

  /** Needs no end tag. */
  static final int OPEN_ENDED = 1 << 7;

  /** The standard's "special" category: the end tag of an inline element does not close it. */
  static final int SPECIAL = 1 << 8;

  /** Each of these hides the elements around it from some searches of the open elements. */
  static final int SCOPE = 1 << 9, LIST_SCOPE = 1 << 10, BUTTON_SCOPE = 1 << 11;

  static final int TABLE_SCOPE = 1 << 12;
  static final int HEADING = 1 << 13;

  /** Belongs in a table, and is dropped anywhere else. */
  static final int TABLE_PART = 1 << 14;

  /** Holds only parts of a table. Anything else is moved to before the table. */
  static final int GRID = 1 << 15;

  static final int ROW_GROUP = 1 << 16, CELL = 1 << 17;

  /** Ends the SVG or MathML around it. */
  static final int BREAKS_OUT = 1 << 18;

  /** The parser needs some of its attributes. */
  static final int HAS_ATTRIBUTES = 1 << 19;

  /** Groups the tags that {@link BodyRules} treats alike. */
  enum Kind {
    INLINE,
    ANCHOR,
    FORMATTING,
    SECTION,
    PARAGRAPH,
    HEADING,
    LIST_ITEM,
    DEFINITION,
    FORM,
    BUTTON,
    SELECT,
    OPTION,
    INPUT,
    RULE,
    TABLE,
    OBJECT,
    RUBY_TEXT,
    /** Is inserted without reopening the formatting elements. */
    PLAIN,
    /** Its start tag has no effect in the body. */
    IGNORED,
    FOREIGN,
    TEMPLATE,
    UNSUPPORTED
  }

  /** A code has six bits for each character. */
  static final int LONGEST_CODED_NAME = 10;

  private static final Map<String, Tag> BY_NAME = new HashMap<>();
  private static final Tag[] BY_CODE = new Tag[1024];
  private static final int WORD_SLOT_BITS = 11;
  private static final Tag[] BY_WORD = new Tag[1 << WORD_SLOT_BITS];

  static {
    String sections =
        "address article aside blockquote center details dir div dl fieldset figcaption figure"
            + " footer header hgroup listing main menu nav ol pre search section ul";
    define(Kind.SECTION, BLOCK | SPECIAL, sections);
    define(Kind.SECTION, BLOCK, "dialog");
    define(Kind.SECTION, SPECIAL, "summary");
    define(Kind.INLINE, 0, "abbr cite label ruby span sub sup time var");
    define(Kind.INLINE, WIDGET, "audio canvas meter output picture progress video");
    define(Kind.INLINE, VOID | SPECIAL, "area br keygen wbr");
    define(Kind.INLINE, VOID | SPECIAL | WIDGET, "embed img");
    define(Kind.INLINE, BLOCK | SPECIAL, "noscript");
    define(Kind.ANCHOR, HAS_ATTRIBUTES, "a");
    define(Kind.FORMATTING, BREAKS_OUT, "b big code em i nobr s small strike strong tt u");
    define(Kind.FORMATTING, 0, "font");
    define(Kind.PARAGRAPH, BLOCK | SPECIAL | OPEN_ENDED, "p");
    define(Kind.HEADING, BLOCK | SPECIAL | HEADING | BREAKS_OUT, "h1 h2 h3 h4 h5 h6");
    define(Kind.LIST_ITEM, BLOCK | SPECIAL | OPEN_ENDED, "li");
    define(Kind.DEFINITION, BLOCK | SPECIAL | OPEN_ENDED, "dd dt");
    define(Kind.FORM, BLOCK | SPECIAL, "form");
    define(Kind.BUTTON, WIDGET | SPECIAL | BUTTON_SCOPE, "button");
    define(Kind.SELECT, WIDGET | SPECIAL | SCOPE, "select");
    define(Kind.OPTION, OPEN_ENDED, "optgroup");
    define(Kind.OPTION, OPEN_ENDED | WIDGET, "option");
    define(Kind.INPUT, VOID | SPECIAL | WIDGET | HAS_ATTRIBUTES, "input");
    define(Kind.RULE, VOID | SPECIAL | BLOCK, "hr");
    define(Kind.TABLE, BLOCK | SPECIAL | SCOPE | TABLE_SCOPE | GRID, "table");
    define(Kind.OBJECT, BLOCK | SPECIAL | SCOPE, "applet marquee");
    define(Kind.OBJECT, WIDGET | SPECIAL | SCOPE, "object");
    define(Kind.RUBY_TEXT, OPEN_ENDED, "rb rp rt");
    define(Kind.PLAIN, VOID | SPECIAL, "param source track");
    define(Kind.PLAIN, VOID | SPECIAL | METADATA | HAS_ATTRIBUTES, "base");
    define(Kind.PLAIN, VOID | SPECIAL | METADATA, "basefont bgsound");
    define(Kind.PLAIN, VOID | SPECIAL | METADATA | BLOCK, "link meta");
    define(Kind.PLAIN, DATA | SPECIAL | METADATA | BLOCK, "noframes script style");
    define(Kind.PLAIN, DATA | SPECIAL | WIDGET, "iframe");
    define(Kind.PLAIN, DATA | SPECIAL, "noembed");
    define(Kind.PLAIN, TEXT_ONLY | KEEPS_SPACES | SPECIAL | METADATA | BLOCK, "title");
    define(Kind.PLAIN, TEXT_ONLY | KEEPS_SPACES | SPECIAL | WIDGET, "textarea");
    define(Kind.IGNORED, BLOCK | SPECIAL, "body head");
    define(Kind.IGNORED, BLOCK | SPECIAL | SCOPE | TABLE_SCOPE, "html");
    define(Kind.IGNORED, BLOCK | SPECIAL | TABLE_PART | SCOPE, "caption");
    define(Kind.IGNORED, BLOCK | SPECIAL | TABLE_PART | SCOPE | CELL, "td th");
    define(Kind.IGNORED, BLOCK | SPECIAL | TABLE_PART | GRID | ROW_GROUP, "tbody tfoot thead");
    define(Kind.IGNORED, BLOCK | SPECIAL | TABLE_PART | GRID, "tr");
    define(Kind.IGNORED, BLOCK | SPECIAL | TABLE_PART, "colgroup");
    define(Kind.IGNORED, BLOCK | SPECIAL | TABLE_PART | VOID, "col");
    define(Kind.FOREIGN, 0, "math svg");
    define(Kind.TEMPLATE, BLOCK | SPECIAL | SCOPE | TABLE_SCOPE | METADATA, "template");
    // An open <name> changes what jsoup does at </object>.
    define(Kind.UNSUPPORTED, 0, "frame frameset image name plaintext rtc xmp");
    add(KEEPS_SPACES, "listing pre");
    add(LIST_SCOPE, "ol ul");
    add(BREAKS_OUT, "blockquote body br center dd div dl dt embed head hr img li listing menu");
    add(BREAKS_OUT, "meta ol p pre ruby span sub sup table ul var");
  }

  static final Tag A = named("a"), ADDRESS = named("address"), BASE = named("base");
  static final Tag BODY = named("body"), BR = named("br"), BUTTON = named("button");
  static final Tag CAPTION = named("caption"), COL = named("col"), COLGROUP = named("colgroup");
  static final Tag DIV = named("div"), FONT = named("font"), FORM = named("form");
  static final Tag HEAD = named("head"), HTML = named("html"), INPUT = named("input");
  static final Tag NOBR = named("nobr"), NOSCRIPT = named("noscript"), P = named("p");
  static final Tag OPTGROUP = named("optgroup"), OPTION = named("option"), RUBY = named("ruby");
  static final Tag SCRIPT = named("script"), SELECT = named("select"), STYLE = named("style");
  static final Tag SVG = named("svg"), TABLE = named("table"), TBODY = named("tbody");
  static final Tag TEMPLATE = named("template"), TITLE = named("title"), TR = named("tr");

  final String name;
  final Kind kind;
  private int traits;
  private long code;
  private long word;

  /** Makes a tag that has no rules of its own, such as that of a custom element. */
  Tag(String name) {
    this(name, Kind.INLINE);
  }

  private Tag(String name, Kind kind) {
    this.name = name;
    this.kind = kind;
  }

  /** Returns the code of a name that goes on with this letter, in any case, or digit. */
  static long extend(long code, char next) {
    return code << 6 | (next <= '9' ? next : next & 0x1F);
  }

  /** Returns the tag of this code, or null if it is none of those above. */
  static Tag of(long code) {
    return BY_CODE[slotOf(code)];
  }

  /** Returns the tag with this short name in lower case, or null. It may miss a known one. */
  static Tag ofWord(long word) {
    Tag tag = BY_WORD[slotOfWord(word)];
    return tag != null && tag.word == word ? tag : null;
  }

  int traits() {
    return traits;
  }

  /** Returns whether it has any of these traits. */
  boolean is(int some) {
    return (traits & some) != 0;
  }

  private static void define(Kind kind, int traits, String names) {
    for (String name : names.split(" ")) {
      Tag tag = new Tag(name, kind);
      tag.traits = traits;
      for (char next : name.toCharArray()) {
        tag.code = extend(tag.code, next);
      }
      if (name.length() < Long.BYTES && BY_WORD[slotOfWord(Words.of(name))] == null) {
        tag.word = Words.of(name);
        BY_WORD[slotOfWord(tag.word)] = tag;
      }
      BY_NAME.put(name, tag);
      BY_CODE[slotOf(tag.code)] = tag;
    }
  }

  private static void add(int traits, String names) {
    for (String name : names.split(" ")) {
      named(name).traits |= traits;
    }
  }

  private static Tag named(String name) {
    return BY_NAME.get(name);
  }

  private static int slotOfWord(long word) {
    return (int) (word * 0x9E3779B97F4A7C15L >>> Long.SIZE - WORD_SLOT_BITS);
  }

  private static int slotOf(long code) {
    int slot = (int) (code * 0x9E3779B97F4A7C15L >>> 40) & (BY_CODE.length - 1);
    while (BY_CODE[slot] != null && BY_CODE[slot].code != code) {
      slot = (slot + 1) & (BY_CODE.length - 1);
    }
    return slot;
  }
}
