package dev.deltaforge.corpus;

import java.util.Arrays;

/**
 * Writes the bytes of a web page that no reader sees: scripts, styles and attributes.
 *
 * <p>Each is made from patterns, in which {@code $} stands for one of the site's names, {@code #}
 * for a number and {@code ~} for a random id. How many names a site has, and how often an id comes,
 * decide how well its pages compress.
 */
final class Boilerplate {
  private static final int NAMES = 40;
  private static final String ID_LETTERS =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
  private static final String[] SCRIPT = {
    "function $(e,t){return e&&e.$?e.$(t):void 0}",
    "var $=document.getElementById(\"$-$\");",
    "if(typeof window.$!==\"undefined\"&&$.length<#){$.push(arguments)}",
    "{\"id\":#,\"type\":\"$\",\"$\":null,\"enabled\":true,\"url\":\"/assets/$/$.js\"},",
    "window.addEventListener(\"load\",function(){$.$({$:#,$:!1})});\n",
    "for(var i=0;i<$.length;i++){$[i].classList.add(\"$-$\")}",
    "$.prototype.$=function(e){this.$=e||{},this.$()};",
    "{\"key\":\"~\",\"$\":{\"width\":#,\"height\":#}},",
    "$.innerHTML='<div class=\"$\">'+e.$+'</div>';\n"
  };
  private static final String[] STYLE = {
    ".$-$ .${display:flex;align-items:center;margin:0 auto}",
    ".$__$:hover{color:var(--$-color);text-decoration:underline}",
    "@media (min-width:#px){.$-${width:100%;padding:0 #px}}",
    ".$>.${font-family:Helvetica,Arial,sans-serif;font-size:#px;line-height:1.5}\n",
    ".has-$-background-color{background-color:rgba(0,0,0,.#)!important}",
    ".$-$:before{content:\"\";position:absolute;top:0;left:#px}"
  };
  private static final String[] ATTRIBUTES = {
    " class=\"$-$ $__item $--$\"",
    " class=\"col-md-# $-wrapper clearfix\"",
    " class=\"menu-item menu-item-type-$ menu-item-object-$ menu-item-#\"",
    " id=\"$-#\" class=\"$ $-container\" data-$=\"$\"",
    " class=\"$\" data-tracking=\"{&quot;$&quot;:&quot;$&quot;,&quot;position&quot;:#}\"",
    " class='$ $' style=\"margin-top:#px;display:block\" role=presentation"
  };
  private static final String[] ORNAMENTS = {
    "<img src=\"/uploads/$/~-#x#.jpg\" alt=\"\" loading=\"lazy\" srcset=\"/uploads/$/$-300x200.jpg"
        + " 300w, /uploads/$/$-768x512.jpg 768w\" sizes=\"(max-width: 768px) 100vw, 768px\">",
    "<svg class=\"icon icon-$\" viewBox=\"0 0 24 24\" aria-hidden=\"true\"><path fill=\"currentColor\""
        + " d=\"M#.# #c-#.# 0-#.# #l#.#-#h#v#.#c0 #.#-# #.#z\"/></svg>",
    "<!-- end of $ $ -->",
    "<input type=\"hidden\" name=\"$_$\" value=\"~\">",
    "<span class=\"$-icon $-icon--$\" aria-hidden=\"true\"></span>"
  };

  private final Text out;
  private final String[] names = new String[NAMES];

  Boilerplate(Text out) {
    this.out = out;
  }

  /** Takes up the names of a site, which all its pages share. */
  void enter(Dice site) {
    Arrays.setAll(names, name -> Vocabulary.syllables(80 + site.below(200_000)));
  }

  void script(Dice dice, int bytes) {
    element("<script type=\"text/javascript\">", SCRIPT, "</script>\n", dice, bytes);
  }

  void style(Dice dice, int bytes) {
    element("<style>", STYLE, "</style>\n", dice, bytes);
  }

  /** Writes a start tag on a line of its own, indented as a template would leave it. */
  void start(String tag, Dice dice) {
    out.html("\n").html("    ".repeat(2 + dice.below(5))).html("<").html(tag);
    fill(dice.pick(ATTRIBUTES), dice);
    out.html(">");
  }

  void ornament(Dice dice) {
    fill(dice.pick(ORNAMENTS), dice);
  }

  void fill(String pattern, Dice dice) {
    int from = 0;
    for (int at = 0; at < pattern.length(); at++) {
      char c = pattern.charAt(at);
      if (c == '$' || c == '#' || c == '~') {
        out.html(pattern.substring(from, at));
        out.html(
            c == '$' ? names[dice.skewed(NAMES)] : c == '#' ? "" + dice.skewed(400) : id(dice, 24));
        from = at + 1;
      }
    }
    out.html(pattern.substring(from));
  }

  private void element(String start, String[] patterns, String end, Dice dice, int bytes) {
    if (bytes > 0) {
      out.html(start);
      for (int until = out.length() + bytes; out.length() < until; ) {
        fill(dice.pick(patterns), dice);
      }
      out.html(end);
    }
  }

  static String id(Dice dice, int letters) {
    char[] id = new char[letters];
    for (int i = 0; i < id.length; i++) {
      id[i] = ID_LETTERS.charAt(dice.below(ID_LETTERS.length()));
    }
    return new String(id);
  }
}
