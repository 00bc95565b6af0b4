package dev.deltaforge.corpus;

/**
 * A page of a site, crawled or not. Different addresses have different URLs, and different sites
 * different domains.
 *
 * @param index 0 for the home page
 */
record Address(long seed, long site, long index) {
  private static final String[] SUFFIXES =
      "com com com com com com com org org net de fr io ru edu co.uk com.au co.jp com.br github.io"
          .split(" ");
  private static final String[] SECTIONS = "news docs shop wiki posts help forum tags".split(" ");

  /** Returns the scheme and the host. */
  String origin() {
    Dice dice = new Dice(Dice.mix(seed, site));
    String scheme = dice.percent(90) ? "https://" : "http://";
    String usualHost = dice.percent(60) ? "www." : "";
    // The name starts with a fixed number of letters, so that the site's number can be read off it.
    String name = Vocabulary.syllables(80 + dice.below(80 * 79)) + Vocabulary.syllables(site);
    return scheme + (index % 16 == 15 ? "blog." : usualHost) + name + "." + dice.pick(SUFFIXES);
  }

  /** Returns the path and the query. Every page but the home page is one folder deep. */
  String path() {
    if (index == 0) {
      return "/";
    }
    Dice dice = new Dice(Dice.mix(Dice.mix(~seed, site), index));
    String stem = "/" + dice.pick(SECTIONS) + "/" + Vocabulary.syllables(dice.below(500_000));
    return switch (dice.below(10)) {
      case 0 -> stem + "?id=" + index + "&lang=en";
      case 1, 2, 3 -> stem + "-" + index + ".html";
      default -> stem + "-" + index;
    };
  }
}
