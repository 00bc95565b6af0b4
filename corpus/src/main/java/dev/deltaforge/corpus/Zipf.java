package dev.deltaforge.corpus;

/**
 * Zipf's law in closed form, so that it needs no table: the share of rank r, counted from 0, falls
 * as 1 / (r + offset). A larger offset flattens the head.
 */
final class Zipf {
  private final long ranks;
  private final double offset;
  private final double span;

  Zipf(long ranks, double offset) {
    this.ranks = ranks;
    this.offset = offset;
    this.span = StrictMath.log(1 + ranks / offset);
  }

  long draw(Dice dice) {
    return rankAt(dice.fraction());
  }

  /** Returns the rank that lies at {@code share} of the total, from 0 up to 1. */
  long rankAt(double share) {
    return Math.min(ranks - 1, (long) (offset * StrictMath.exp(share * span) - offset));
  }

  /** Returns the share of all ranks before {@code rank}. */
  double shareBefore(long rank) {
    return StrictMath.log(1 + rank / offset) / span;
  }
}
