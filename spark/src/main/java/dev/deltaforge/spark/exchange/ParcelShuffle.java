package dev.deltaforge.spark.exchange;

import org.apache.spark.SparkConf;
import org.apache.spark.shuffle.IndexShuffleBlockResolver;
import org.apache.spark.shuffle.sort.SortShuffleManager;

/**
 * Spark's shuffle, but for where small outputs are kept. {@code spark.shuffle.manager} names it.
 */
public final class ParcelShuffle extends SortShuffleManager {
  private final Shelf shelf;

  public ParcelShuffle(SparkConf conf) {
    super(conf);
    boolean othersReadTheFiles =
        conf.getBoolean("spark.shuffle.service.enabled", false)
            || conf.getBoolean("spark.shuffle.readHostLocalDisk", true);
    long bytes = othersReadTheFiles ? 0 : Runtime.getRuntime().maxMemory() / 32;
    shelf = new Shelf(conf, super.shuffleBlockResolver().taskIdMapsForShuffle(), bytes);
  }

  @Override
  public IndexShuffleBlockResolver shuffleBlockResolver() {
    return shelf;
  }
}
