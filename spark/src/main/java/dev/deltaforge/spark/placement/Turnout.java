package dev.deltaforge.spark.placement;

/**
 * How many of a small run's lanes have their home here.
 *
 * @param understudied those whose home is missing, but whose understudy is here
 */
public record Turnout(int lanes, int atHome, int understudied) {
  /** One lane in so many may do without its home, when a new leader starts its first run. */
  private static final int LANES_PER_STAND_IN = 20;

  /** Returns whether a run would find a warm cache for every lane, and few homes are missing. */
  boolean isEnough() {
    return atHome + understudied == lanes && understudied <= lanes / LANES_PER_STAND_IN;
  }
}
