package dev.deltaforge.examples.webindex.html;

/** Ends the quick reading of a page, which must be left to jsoup. */
final class Untidy extends RuntimeException {
  private static final long serialVersionUID = 1;

  private Untidy() {
    super(null, null, false, false);
  }

  static void require(boolean tidy) {
    if (!tidy) {
      throw new Untidy();
    }
  }
}
