package dev.deltaforge.examples.webindex;

import java.util.List;

/**
 * A link that its page keeps.
 *
 * @param source the page's address as the crawl spells it
 * @param target in normal form
 */
public record Link(
    String source,
    String sourceDomain,
    String target,
    String targetDomain,
    String anchor,
    long weight) {

  /** Returns whether the link leaves its domain. */
  public boolean external() {
    return !sourceDomain.equals(targetDomain);
  }

  /** Returns the different terms of the anchor. */
  public List<String> terms() {
    return Terms.of(anchor);
  }
}
