package dev.deltaforge.examples.webindex.html;

import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Makes pages that nest well but for a slip or two, and pages of any pieces at all. */
final class NearlyTidyPages {
  private static final List<String> TEXTS =
      pieces(
          "a|bc|D|é|語|😀|\ud801|\udc00|x|y|z| | |  |\n|\r\n|\r|\t|\f|\u00a0|\u00ad|\u200b|\u000b|\u0001|>|\"|'|-|=|;"
              + "|&amp;|&lt|&nbsp;|&shy;|&#32;|&#x41;|&#65|&#150;|&#0;|&#xD800;|&#x110000;|&#xFFFF;|&notit;|&NewLine;"
              + "|&nvlt;|&frac12|&bogus;|&|&#|&#x|&ampé|<!--c-->|<!---->|<!-- <p> -- -->");
  private static final List<String> SLIPS =
      pieces(
          "<|</|>|/|</>|< |<1|<!|<?|<?xml ?>|<!-->|<!--->|<!--|-->|--!>|<![CDATA[x]]>|\0|\uffff|\ufeff|=|\"|'"
              + "|<!DOCTYPE html>|<html>|<head>|</head>|<body>|</body>|</html>|</p>|<script>|</script|<ſcript>"
              + "|<script |<!--<script>|</script >|<?php a?>|</ x>|<base href=//b.com/c/>|<base href=''>|<base href=' jar:#x'>"
              + "|<input type=HIDDEN>|<b id=x>|<b id='x'>|<a href=y rel=z>|<svg/>|<title/>|</br>|<pre>\n|<b><b><b><b>");
  private static final List<String> PROLOGUES =
      pieces(
          "||<!DOCTYPE html>|<!doctype html>\n<html><head>|<!DOCTYPE html><html><head></head><body>|<body>"
              + "|<?xml version='1.0'?>\n<!DOCTYPE html PUBLIC \"-//W3C//DTD HTML 4.01 Transitional//EN\">"
              + "|<!DOCTYPE htm>|<!DOCTYPE html PUBLIC 'html'>|</p><!DOCTYPE html>|</head>");
  private static final List<String> ATTRIBUTES =
      pieces(
          " href='/a'| href=\"b c\"| HREF=c/| href| href=''| href = '?a&amp;b'| href='?a&copy=1&lt'| href=&amp"
              + "| href='&#0;&amp;amp;'| href='a\r\nb'| href=\" x>\"| rel=nofollow| rel='a b'|\nid=x|title='<a>'"
              + "| a\"b| a='\"'| a=b'c| a=<| type=hidden| hrefs=x|\thref=é\u00a0| /"
              + "| =| ==a|/href=d| href=| href='?a&b=1&#38;c&not;=&#x=&'| <a| type='hidden'| TYPE=hidden| color=red");
  private static final List<String> USUAL =
      pieces("a|a|a|a|b|span|p|p|div|pre|button|img|br|ul|table|select|svg|noscript|h1|script");
  private static final List<String> ALL =
      List.of(
          ("a abbr acronym address area article aside audio b base bdi bdo big blockquote body br button canvas"
                  + " caption center circle cite code col colgroup data dd defs del details dfn div dl dt ellipse em"
                  + " fieldset figcaption figure font footer form frameset g h1 h2 h3 h4 h5 h6 head header hgroup hr html"
                  + " i iframe img input ins kbd label legend li line link main map mark math menu meta meter nav noscript"
                  + " ol optgroup option output p path picture polygon polyline pre progress q rect s samp script section"
                  + " select small source span strike strong style sub summary sup svg symbol table tbody td template"
                  + " text textarea tfoot th thead time title tr track tspan tt u ul use var video wbr"
                  + " applet basefont bgsound datalist desc dialog dir embed feMerge foreignObject frame image keygen"
                  + " listing marquee mi mo mrow annotation-xml my-tag o:p name nobr noembed noframes object param"
                  + " plaintext rb rp rt rtc ruby search slot xmp")
              .split(" "));
  private static final List<String> FAMILIES =
      List.of(
          "table|tr|td|th|a",
          "table|tbody|thead|tr|td|caption|colgroup|col",
          "ul|li|dl|dd|dt|p",
          "select|optgroup|option|p",
          "a|pre|textarea|b",
          "svg|g|text|noscript|p",
          "html|head|body|title|p",
          "h1|h2|form|button|summary|p",
          "a|b|i|font|nobr|div|p",
          "a|b|table|td|object|template",
          "svg|title|desc|a|style|span|table|li",
          "math|mi|mrow|svg|select|b",
          "form|table|tr|input|template|div",
          "script|noscript|head|template|base|iframe",
          "ruby|rt|rb|option|select|hr|input");
  private static final List<String> VOID =
      pieces("area|br|col|hr|img|input|link|meta|source|track|wbr");

  private final Random random;
  private final StringBuilder page = new StringBuilder();

  NearlyTidyPages(long seed) {
    random = new Random(seed);
  }

  String next() {
    page.setLength(0);
    page.append(pick(PROLOGUES));
    if (oneIn(8)) {
      // So that the rest straddles the points at which jsoup refills its buffer.
      page.append("w".repeat(900 + random.nextInt(1200)));
    }
    children("body", 2 + random.nextInt(3));
    if (oneIn(4)) {
      page.append(oneIn(2) ? "</body>" : "</body>\n</html>");
      children("body", 2);
    }
    return page.toString();
  }

  /**
   * Returns a page of any pieces at all, but for those after which it would not be {@code
   * supported}. So it finds what our parser takes on, however little sense that makes.
   */
  String grow(Predicate<String> supported) {
    List<String> tags = Stream.generate(this::anyTag).limit(5).collect(Collectors.toList());
    tags.addAll(pieces(pick(FAMILIES)));
    String html = pick(PROLOGUES);
    for (int left = 60; left > 0; left--) {
      String tag = pick(tags);
      String piece =
          switch (random.nextInt(10)) {
            case 0, 1, 2 -> "<" + tag + (tag.equals("a") ? " href=x>" : ">");
            case 3, 4, 5 -> "</" + tag + ">";
            case 6 -> "<" + tag + ">" + (oneIn(2) ? "" : pick(TEXTS)) + "</" + tag + ">";
            case 7 -> oneIn(4) ? pick(SLIPS) : pick(TEXTS);
            default -> "w" + left;
          };
      html += supported.test(html + piece) ? piece : "";
    }
    return html;
  }

  /** Returns the page with one piece cut out, or put in. */
  String damage(String html) {
    int at = random.nextInt(html.length() + 1);
    int end = Math.min(html.length(), at + (oneIn(2) ? 0 : random.nextInt(12)));
    return html.substring(0, at) + (oneIn(2) ? pick(SLIPS) : "") + html.substring(end);
  }

  private void children(String parent, int depth) {
    for (int left = random.nextInt(5); left > 0; left--) {
      String wanted = wantedIn(parent);
      if (oneIn(40)) {
        page.append(oneIn(2) ? pick(SLIPS) : "</" + anyTag() + ">");
      } else if (!wanted.isEmpty() && !oneIn(12)) {
        element(pick(pieces(wanted)), depth);
      } else if (depth > 0 && oneIn(2)) {
        element(anyTag(), depth - 1);
      } else {
        page.append(oneIn(2) ? "w" : pick(TEXTS));
      }
    }
  }

  private void element(String tag, int depth) {
    page.append('<').append(oneIn(20) ? tag.toUpperCase(Locale.ROOT) : tag);
    for (int left = tag.equals("a") || oneIn(8) ? 1 + random.nextInt(2) : 0; left > 0; left--) {
      page.append(pick(ATTRIBUTES));
    }
    page.append(oneIn(30) ? "/>" : ">");
    if (!VOID.contains(tag)) {
      children(tag, tag.equals("g") ? depth - 1 : depth);
      page.append(oneIn(8) ? "" : "</" + tag + (oneIn(20) ? "\n>" : ">"));
    }
  }

  private static String wantedIn(String parent) {
    return switch (parent) {
      case "ul", "ol", "menu" -> "li";
      case "dl" -> "dd|dt";
      case "table" -> "tr|tr|tbody|thead|tfoot|caption|colgroup";
      case "tbody", "thead", "tfoot" -> "tr";
      case "tr" -> "td|th";
      case "colgroup" -> "col";
      case "select" -> "option|optgroup";
      case "optgroup" -> "option";
      case "svg" -> "circle|defs|ellipse|g|line|path|polygon|polyline|rect|symbol|text|tspan|use";
      default -> "";
    };
  }

  private String anyTag() {
    return pick(oneIn(2) ? USUAL : ALL);
  }

  private boolean oneIn(int times) {
    return random.nextInt(times) == 0;
  }

  private String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static List<String> pieces(String joined) {
    return List.of(joined.split("\\|", -1));
  }
}
