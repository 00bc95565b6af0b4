package dev.deltaforge.corpus;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.stream.IntStream;

/** Made-up words, all different: the commoner the shorter, and one in forty not in ASCII. */
final class Vocabulary {
  private static final int SIZE = 100_000;
  private static final String CONSONANTS = "tnsrldmkpbvgfhzc";
  private static final String VOWELS = "eaiou";
  private static final String[] ENDINGS = {"", "n", "r", "s", "st", "nd", "ng", "ll", "x", "rk"};
  private static final String[] FOREIGN_ENDINGS = {"é", "ün", "ñ", "ße", "ø", "ł", "ж", "語"};
  private static final Zipf USE = new Zipf(SIZE, 0.5);
  private static final byte[][] WORDS =
      IntStream.range(0, SIZE).mapToObj(Vocabulary::spell).toArray(byte[][]::new);

  private Vocabulary() {}

  /** Returns the UTF-8 of a word, as often as Zipf's law has it. It starts with an ASCII letter. */
  static byte[] draw(Dice dice) {
    return WORDS[(int) USE.draw(dice)];
  }

  /** Returns two lower-case ASCII letters for each digit of {@code number} in base 80. */
  static String syllables(long number) {
    StringBuilder word = new StringBuilder();
    long rest = number;
    do {
      word.append(CONSONANTS.charAt((int) (rest % CONSONANTS.length())));
      rest /= CONSONANTS.length();
      word.append(VOWELS.charAt((int) (rest % VOWELS.length())));
      rest /= VOWELS.length();
    } while (rest > 0);
    return word.toString();
  }

  private static byte[] spell(int rank) {
    Dice dice = new Dice(rank);
    String[] endings = rank > 100 && dice.percent(2.5) ? FOREIGN_ENDINGS : ENDINGS;
    return (syllables(rank) + dice.pick(endings)).getBytes(UTF_8);
  }
}
