package dev.deltaforge.shuffle;

import org.apache.spark.SparkConf;
import org.apache.spark.shuffle.api.ShuffleDriverComponents;
import org.apache.spark.shuffle.sort.io.LocalDiskShuffleDataIO;

/** Spark's files on local disks, with {@link KeptShuffles} as the driver's part. */
public final class ReplicatedShuffleIo extends LocalDiskShuffleDataIO {
  public ReplicatedShuffleIo(SparkConf conf) {
    super(conf);
  }

  @Override
  public ShuffleDriverComponents driver() {
    return new KeptShuffles();
  }
}
