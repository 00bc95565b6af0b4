package dev.deltaforge.engine.cost;

/**
 * A mean of measurements, in which big runs count most and old ones fade.
 *
 * @param weight how much has been measured, in stores' worth of rows
 */
record Estimate(double mean, double weight, long runs) {
  static final Estimate NONE = new Estimate(0, 0, 0);

  /** The past never weighs more than this, so one full run outweighs all that came before. */
  private static final double MEMORY = 0.5;

  Estimate with(double measured, double share) {
    double total = Math.min(weight, MEMORY) + share;
    return new Estimate(mean + (measured - mean) * share / total, total, runs + 1);
  }

  double orElse(double guess) {
    return runs == 0 ? guess : mean;
  }
}
