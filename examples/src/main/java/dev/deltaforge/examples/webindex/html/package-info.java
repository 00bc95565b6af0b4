/**
 * Reads the text and the anchors of a page. jsoup defines what they are, but spends most of its
 * time on things that nobody wants here: scripts, styles and attributes.
 *
 * <p>So we first try a parser that skips those, and reads UTF-8 by the word. {@code Tokenizer} cuts
 * the page into tags and text, {@code TreeBuilder} makes a small tree by the HTML standard's rules,
 * as jsoup applies them, and {@code Text} walks it. At anything rare, such as a frameset, they
 * throw {@code Unsupported}, and jsoup reads the page instead. {@code HtmlTest} compares the two on
 * fuzzed and on real pages.
 */
package dev.deltaforge.examples.webindex.html;
