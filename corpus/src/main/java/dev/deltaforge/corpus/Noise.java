package dev.deltaforge.corpus;

/**
 * Scatters invisible tokens over the pages of another writer, like the nonces, request ids and
 * tracking parameters of live pages.
 *
 * <p>Each token is an attribute of a start tag. A page's layout decides how many there are and
 * where. Their letters and their lengths are new whenever the page changes, so the bytes between
 * two tokens move too. A realistic refetch also has tokens in fragments, and empty elements that
 * come and go.
 */
record Noise(PageWriter pages, Text out) implements PageWriter {
  private static final int FEWEST_TOKENS = 3;
  private static final int MOST_TOKENS = 12;
  private static final int FEWEST_LETTERS = 8;
  private static final int MOST_LETTERS = 64;

  @Override
  public void write(Address page, String origin, Revision revision) {
    int start = out.length();
    pages.write(page, origin, revision);
    int length = out.length() - start;
    Dice places = new Dice(~revision.layout().next());
    Dice letters = new Dice(revision.invisible());
    int tokens = FEWEST_TOKENS + places.below(MOST_TOKENS - FEWEST_TOKENS + 1);
    // One in each equal part of the page, from the last, so that no token moves another's place.
    for (int part = tokens - 1; part >= 0; part--) {
      int at = out.nextAttribute(start + (int) ((part + places.fraction()) * length / tokens));
      if (at >= 0) {
        int count = FEWEST_LETTERS + letters.below(MOST_LETTERS - FEWEST_LETTERS + 1);
        out.insert(at, "data-nonce-" + part + "=" + Boilerplate.id(letters, count) + " ");
      }
    }
    if (revision.isRestless()) {
      // A fifth of the pages always has a token in a link's fragment.
      out.html(places.below(5) == 0 ? "<a href=#" + Boilerplate.id(letters, 16) + "></a>" : "");
      out.html(letters.below(10) == 0 ? "<div hidden><span></span></div>" : "");
    }
  }
}
