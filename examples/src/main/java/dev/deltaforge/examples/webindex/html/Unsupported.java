package dev.deltaforge.examples.webindex.html;

/** Ends our own parsing of a page, which must be left to jsoup. */
final class Unsupported extends RuntimeException {
  private static final long serialVersionUID = 1;

  Unsupported() {
    super(null, null, false, false);
  }

  static void require(boolean supported) {
    if (!supported) {
      throw new Unsupported();
    }
  }
}
