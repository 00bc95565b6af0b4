/**
 * Reads the text and the anchors of a page. jsoup defines what they are, but builds a tree that
 * nobody wants. So {@code Markup} first tries a single pass, which knows only <i>tidy</i> pages:
 * those whose tree is plain from their tags. At the first thing that it is not sure of, it gives
 * up, and jsoup reads the page. {@code Outline} says what is tidy.
 */
package dev.deltaforge.examples.webindex.html;
