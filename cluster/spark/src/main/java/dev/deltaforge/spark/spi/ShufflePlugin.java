package dev.deltaforge.spark.spi;

import org.apache.spark.SparkConf;

/** A shuffle that Spark is to load in place of its own. Its jar is sent to the executors. */
public interface ShufflePlugin {
  /**
   * Adds to the user's settings what makes Spark load it. The runner's defaults then fill the gaps.
   *
   * @throws dev.deltaforge.errors.DeltaForgeException if it does not fit this release of Spark
   */
  void install(SparkConf conf);
}
