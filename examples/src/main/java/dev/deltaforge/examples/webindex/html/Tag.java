package dev.deltaforge.examples.webindex.html;

import static dev.deltaforge.examples.webindex.html.Untidy.require;

import java.util.List;

/** An element that a tidy page may have, and what jsoup's parser and {@code text()} make of it. */
record Tag(String name, long code, int traits, int parents) {
  /** Has a space before it and after it. */
  static final int BLOCK = 1;

  /** Has a space before its text, and after it. */
  static final int WIDGET = 1 << 1;

  static final int VOID = 1 << 2;

  /** Holds neither markup nor text, but data. */
  static final int DATA = 1 << 3;

  /** Holds text, but no markup. */
  static final int TEXT_ONLY = 1 << 4;

  static final int KEEPS_SPACES = 1 << 5;
  static final int ENDS_PARAGRAPH = 1 << 6;

  /** Needs no end tag. */
  static final int OPEN_ENDED = 1 << 7;

  /** The parser would end or drop one of two that nest. */
  static final int SINGLE = 1 << 8;

  /** What is inside must nest perfectly, as it is parsed by other rules. */
  static final int ISLAND = 1 << 9;

  /** The parser supplies it if need be, and otherwise ignores it. */
  static final int FRAME = 1 << 10;

  static final int HEADING = 1 << 11;

  /** Each of these is a kind of parent that some elements must have. */
  static final int LIST = 1 << 12, GLOSSARY = 1 << 13, TABLE = 1 << 14, COLUMNS = 1 << 15;

  static final int ROWS = 1 << 16, ROW = 1 << 17, SELECT = 1 << 18, GROUP = 1 << 19, SVG = 1 << 20;

  /** These hold only their own kinds of children, and no text. */
  static final int GRID = TABLE | COLUMNS | ROWS | ROW;

  /** A code has six bits for each character. */
  static final int LONGEST_NAME = 10;

  private static final int ANY = 0;
  private static final int SECTION = BLOCK | ENDS_PARAGRAPH;
  private static final Tag[] BY_CODE = new Tag[512];

  static {
    add(FRAME, ANY, "html head body");
    add(0, ANY, "abbr acronym b bdi bdo big cite code data del dfn em font i ins kbd label legend");
    add(0, ANY, "map mark q s samp small span strike strong sub sup time tt u var");
    add(SINGLE, ANY, "a");
    add(VOID, ANY, "area br source track wbr");
    add(WIDGET, ANY, "audio canvas meter output picture progress video");
    add(WIDGET | VOID, ANY, "img input");
    add(WIDGET | SINGLE, ANY, "button");
    add(WIDGET | DATA, ANY, "iframe");
    add(WIDGET | TEXT_ONLY | KEEPS_SPACES, ANY, "textarea");
    add(WIDGET | SELECT, ANY, "select");
    add(GROUP | OPEN_ENDED, SELECT, "optgroup");
    add(WIDGET | OPEN_ENDED | TEXT_ONLY, SELECT | GROUP, "option");
    add(BLOCK | VOID, ANY, "link meta");
    add(BLOCK | DATA, ANY, "script style");
    add(BLOCK | TEXT_ONLY | KEEPS_SPACES, ANY, "title");
    add(BLOCK | ISLAND, ANY, "noscript");
    add(ENDS_PARAGRAPH, ANY, "summary");
    add(SECTION, ANY, "address article aside blockquote center details div fieldset figcaption");
    add(SECTION, ANY, "figure footer header hgroup main nav section");
    add(SECTION | VOID, ANY, "hr");
    add(SECTION | SINGLE, ANY, "form");
    add(SECTION | KEEPS_SPACES, ANY, "pre");
    add(SECTION | HEADING, ANY, "h1 h2 h3 h4 h5 h6");
    add(SECTION | OPEN_ENDED, ANY, "p");
    add(SECTION | LIST, ANY, "menu ol ul");
    add(SECTION | OPEN_ENDED, LIST, "li");
    add(SECTION | GLOSSARY, ANY, "dl");
    add(SECTION | OPEN_ENDED, GLOSSARY, "dd dt");
    add(SECTION | TABLE, ANY, "table");
    add(BLOCK | OPEN_ENDED, TABLE, "caption");
    add(BLOCK | OPEN_ENDED | COLUMNS, TABLE, "colgroup");
    add(BLOCK | VOID, COLUMNS, "col");
    add(BLOCK | OPEN_ENDED | ROWS, TABLE, "tbody tfoot thead");
    add(BLOCK | OPEN_ENDED | ROW, TABLE | ROWS, "tr");
    add(BLOCK | OPEN_ENDED, ROW, "td th");
    add(BLOCK | ISLAND | SVG, ANY, "svg");
    add(SVG, SVG, "circle defs ellipse g line path polygon polyline rect symbol text tspan use");
  }

  static final Tag A = named("a");
  static final Tag BR = named("br");
  static final Tag HEAD = named("head");
  static final Tag TEXTAREA = named("textarea");
  static final Tag P = named("p");

  /** Returns the code of a name that goes on with this letter, in any case, or digit. */
  static long extend(long code, char next) {
    return code << 6 | (next <= '9' ? next : next & 0x1F);
  }

  static Tag of(long code) {
    Tag tag = BY_CODE[slotOf(code)];
    require(tag != null);
    return tag;
  }

  /** Returns whether it has any of these traits. */
  boolean is(int some) {
    return (traits & some) != 0;
  }

  boolean is(Tag other) {
    return code == other.code;
  }

  private static void add(int traits, int parents, String names) {
    for (String name : List.of(names.split(" "))) {
      BY_CODE[slotOf(codeOf(name))] = new Tag(name, codeOf(name), traits, parents);
    }
  }

  private static Tag named(String name) {
    return of(codeOf(name));
  }

  private static long codeOf(String name) {
    return name.chars().asLongStream().reduce(0, (code, next) -> extend(code, (char) next));
  }

  private static int slotOf(long code) {
    int slot = (int) (code * 0x9E3779B97F4A7C15L >>> 40) & (BY_CODE.length - 1);
    while (BY_CODE[slot] != null && BY_CODE[slot].code != code) {
      slot = (slot + 1) & (BY_CODE.length - 1);
    }
    return slot;
  }
}
