package dev.deltaforge.spark.exchange;

import org.apache.spark.SparkConf;
import org.apache.spark.shuffle.IndexShuffleBlockResolver;
import org.apache.spark.shuffle.sort.SortShuffleManager;

/** Spark's shuffle, with a {@link Shelf} to serve its blocks. */
public final class ParcelShuffle extends SortShuffleManager {
  private final Shelf shelf;

  public ParcelShuffle(SparkConf conf) {
    super(conf);
    long bytes = Runtime.getRuntime().maxMemory() / 32;
    shelf = new Shelf(conf, super.shuffleBlockResolver().taskIdMapsForShuffle(), bytes);
  }

  /** Makes the application of {@code conf} use this shuffle, which no other can stand in for. */
  public static void install(SparkConf conf) {
    conf.set("spark.shuffle.manager", ParcelShuffle.class.getName());
    conf.set("spark.shuffle.sort.io.plugin.class", ReplicatedShuffleIo.class.getName());
  }

  @Override
  public IndexShuffleBlockResolver shuffleBlockResolver() {
    return shelf;
  }
}
