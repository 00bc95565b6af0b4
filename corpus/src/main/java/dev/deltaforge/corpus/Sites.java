package dev.deltaforge.corpus;

import java.math.BigInteger;

/**
 * Where pages live, and where their links lead. Sites are consecutive stretches of a line of
 * places, with lengths by Zipf's law. Site 0 is the giant: the largest, and the most linked to.
 */
final class Sites {
  private static final int PAGES_A_SITE = 40;
  private static final Zipf MENU_TARGETS = new Zipf(3000, 30);

  /**
   * The giant's links from other sites, for each page of the crawl, over a page's external links.
   */
  private static final double GIANT_SHARE = 0.15 / 4.82;

  private final long seed;
  private final long places;
  private final long stride;
  private final long crawledSites;
  private final Zipf sizes;
  private final Zipf popularity;
  private final double giantPercent;

  Sites(long places, long pages, long seed) {
    this.seed = Dice.mix(seed, 1);
    this.places = places;
    this.stride = strideFor(places);
    this.crawledSites = Math.max(2, pages / PAGES_A_SITE);
    this.sizes = new Zipf(crawledSites, 1);
    this.popularity = new Zipf(2 * crawledSites, 8);
    this.giantPercent = 100 * GIANT_SHARE / (1 - sizes.shareBefore(1));
  }

  /**
   * Returns the address of a page. Pages that follow each other are far apart, as a crawler's are.
   */
  Address addressOf(long page) {
    long place = page * stride % places;
    long site = sizes.rankAt((double) place / places);
    // The closed form may be off by a rounding error; the starts decide.
    while (place < startOf(site)) {
      site--;
    }
    while (place >= startOf(site + 1)) {
      site++;
    }
    return new Address(seed, site, place - startOf(site));
  }

  /** Returns a target on another site, as a rule. Half of those sites are never crawled. */
  Address elsewhere(Dice dice) {
    return within(dice.percent(giantPercent) ? 0 : 1 + popularity.draw(dice), dice);
  }

  /** Returns a target on {@code site}, which may lie beyond the pages that are crawled. */
  Address within(long site, Dice dice) {
    long crawled = site < crawledSites ? startOf(site + 1) - startOf(site) : 0;
    return new Address(seed, site, new Zipf(2 * crawled + 30, 3).draw(dice));
  }

  /**
   * Returns a target of a site's menus, which list far more pages than a small site has crawled.
   */
  Address inMenuOf(long site, Dice dice) {
    return new Address(seed, site, MENU_TARGETS.draw(dice));
  }

  private long startOf(long site) {
    return site >= crawledSites ? places : (long) Math.ceil(places * sizes.shareBefore(site));
  }

  /** Returns a step that visits every place once, and spreads its visits evenly. */
  private static long strideFor(long places) {
    long stride = (long) (places * 0.6180339887);
    while (!BigInteger.valueOf(stride).gcd(BigInteger.valueOf(places)).equals(BigInteger.ONE)) {
      stride++;
    }
    return stride;
  }
}
