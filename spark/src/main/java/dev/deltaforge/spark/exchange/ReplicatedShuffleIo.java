package dev.deltaforge.spark.exchange;

import org.apache.spark.SparkConf;
import org.apache.spark.shuffle.api.ShuffleDriverComponents;
import org.apache.spark.shuffle.sort.io.LocalDiskShuffleDataIO;
import org.apache.spark.shuffle.sort.io.LocalDiskShuffleDriverComponents;

/**
 * Tells Spark that map output may outlive its executor, so that it does not rerun every finished
 * task of one that dies. The driver itself withdraws the outputs that had no replica.
 */
public final class ReplicatedShuffleIo extends LocalDiskShuffleDataIO {
  public ReplicatedShuffleIo(SparkConf conf) {
    super(conf);
  }

  @Override
  public ShuffleDriverComponents driver() {
    return new LocalDiskShuffleDriverComponents() {
      @Override
      public boolean supportsReliableStorage() {
        return true;
      }
    };
  }
}
