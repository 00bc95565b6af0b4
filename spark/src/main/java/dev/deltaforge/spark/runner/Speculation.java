package dev.deltaforge.spark.runner;

import java.time.Duration;
import java.util.List;
import org.apache.spark.SparkConf;

/** Spark's settings for speculative attempts, which resident workers follow too. */
record Speculation(boolean isOn, double quantile, double multiplier, Duration least) {
  static Speculation of(SparkConf conf) {
    return new Speculation(
        Boolean.parseBoolean(conf.get("spark.speculation")),
        Double.parseDouble(conf.get("spark.speculation.quantile")),
        Double.parseDouble(conf.get("spark.speculation.multiplier")),
        Duration.ofMillis(conf.getTimeAsMs("spark.speculation.minTaskRuntime")));
  }

  /** Returns from when an attempt is slow, given how long those took that have finished. */
  long slowAfterNanos(List<Long> finishedNanos, int tasks) {
    if (!isOn || finishedNanos.size() < Math.max(1, (int) (quantile * tasks))) {
      return Long.MAX_VALUE;
    }
    long median = finishedNanos.stream().sorted().toList().get(finishedNanos.size() / 2);
    return Math.max(least.toNanos(), (long) (multiplier * median));
  }
}
