package dev.deltaforge.corpus;

/** Random numbers by SplitMix64, spelt out here so that no Java version can change the crawl. */
final class Dice {
  private long state;

  Dice(long seed) {
    state = seed;
  }

  /** Returns the number at {@code position} in the sequence of {@code seed}. */
  static long mix(long seed, long position) {
    long z = seed + (position + 1) * 0x9E3779B97F4A7C15L;
    z = (z ^ (z >>> 30)) * 0xBF58476D1CE4E5B9L;
    z = (z ^ (z >>> 27)) * 0x94D049BB133111EBL;
    return z ^ (z >>> 31);
  }

  /** Returns random bits as a number from 0 up to 1. */
  static double fraction(long bits) {
    return (bits >>> 11) * 0x1p-53;
  }

  long next() {
    state = mix(state, 0);
    return state;
  }

  double fraction() {
    return fraction(next());
  }

  int below(int bound) {
    return (int) ((next() >>> 32) * bound >>> 32);
  }

  boolean percent(double percent) {
    return fraction() * 100 < percent;
  }

  <T> T pick(T[] choices) {
    return choices[below(choices.length)];
  }

  /** Returns a number below {@code bound}, and a small one far more often than a large one. */
  int skewed(int bound) {
    double fraction = fraction();
    return (int) (bound * fraction * fraction * fraction);
  }

  /** Returns a number whose logarithm is normal, with the standard deviation {@code sigma}. */
  int logNormal(double median, double sigma, int most) {
    double radius = StrictMath.sqrt(-2 * StrictMath.log(1 - fraction()));
    double normal = radius * StrictMath.cos(2 * StrictMath.PI * fraction());
    return (int) Math.min(most, median * StrictMath.exp(sigma * normal));
  }

  /** Returns at least 1, with about this mean and a tail that falls as the fourth power. */
  int heavyTailed(double mean) {
    double pareto = 1 / StrictMath.sqrt(StrictMath.sqrt(1 - fraction() * (1 - 1e-7)));
    return 1 + (int) ((mean - 0.5) * (0.3 + 2.1 * (pareto - 1)));
  }
}
