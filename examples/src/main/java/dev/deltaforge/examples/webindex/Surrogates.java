package dev.deltaforge.examples.webindex;

/** Makes strings that have one encoding in UTF-8 equal in Java too. */
final class Surrogates {
  private Surrogates() {}

  /** Returns {@code text} with U+FFFD for each unpaired surrogate. */
  static String mend(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))) {
        int[] mended =
            text.codePoints()
                .map(c -> Character.getType(c) == Character.SURROGATE ? 0xFFFD : c)
                .toArray();
        return new String(mended, 0, mended.length);
      }
    }
    return text;
  }
}
