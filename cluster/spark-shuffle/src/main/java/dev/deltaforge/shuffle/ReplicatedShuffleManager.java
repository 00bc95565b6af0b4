package dev.deltaforge.shuffle;

import dev.deltaforge.shuffle.fetch.BlockRequest;
import dev.deltaforge.shuffle.fetch.Fetching;
import java.util.List;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.SparkConf;
import org.apache.spark.TaskContext;
import org.apache.spark.shuffle.BaseShuffleHandle;
import org.apache.spark.shuffle.IndexShuffleBlockResolver;
import org.apache.spark.shuffle.ShuffleHandle;
import org.apache.spark.shuffle.ShuffleReadMetricsReporter;
import org.apache.spark.shuffle.ShuffleReader;
import org.apache.spark.shuffle.ShuffleWriteMetricsReporter;
import org.apache.spark.shuffle.ShuffleWriter;
import org.apache.spark.shuffle.sort.SortShuffleManager;
import scala.Tuple2;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Spark's shuffle with a writer, a reader and a block server of our own. It takes only records of a
 * partition and some bytes, in the order of their partitions.
 */
public final class ReplicatedShuffleManager extends SortShuffleManager {
  private final RelayingBlockResolver files;
  private final SparkConf conf;

  public ReplicatedShuffleManager(SparkConf conf) {
    super(conf);
    this.conf = conf;
    files = new RelayingBlockResolver(conf, super.shuffleBlockResolver().taskIdMapsForShuffle());
  }

  @Override
  public <K, V, C> ShuffleHandle registerShuffle(int id, ShuffleDependency<K, V, C> shuffle) {
    if (!shuffle.keyClassName().equals("int") || !shuffle.valueClassName().equals("[B")) {
      throw new IllegalArgumentException("This shuffle manager serves only DeltaForge's runner.");
    }
    return new BaseShuffleHandle<>(id, shuffle);
  }

  @Override
  public <K, V> ShuffleWriter<K, V> getWriter(
      ShuffleHandle handle, long attempt, TaskContext task, ShuffleWriteMetricsReporter metrics) {
    int partitions =
        ((BaseShuffleHandle<?, ?, ?>) handle).dependency().partitioner().numPartitions();
    return new MapOutputWriter<>(
        files, handle.shuffleId(), attempt, partitions, Replication.of(conf, task));
  }

  @Override
  @SuppressWarnings("unchecked") // The types were checked when the shuffle was registered.
  public <K, C> ShuffleReader<K, C> getReader(
      ShuffleHandle handle,
      int firstSender,
      int endSender,
      int partition,
      int endPartition,
      TaskContext task,
      ShuffleReadMetricsReporter metrics) {
    if (endPartition != partition + 1) {
      throw new IllegalArgumentException("This shuffle manager reads one partition at a time.");
    }
    List<BlockRequest> blocks =
        BlockRequest.locate(handle.shuffleId(), firstSender, endSender, partition);
    K key = (K) Integer.valueOf(partition);
    return () ->
        CollectionConverters.asScala(Fetching.current().read(blocks, task))
            .map(bytes -> new Tuple2<>(key, (C) bytes));
  }

  @Override
  public boolean unregisterShuffle(int shuffle) {
    // The driver of a cluster fetches nothing.
    if (Fetching.current() != null) {
      Fetching.current().deleteStripes(shuffle);
    }
    return super.unregisterShuffle(shuffle);
  }

  @Override
  public IndexShuffleBlockResolver shuffleBlockResolver() {
    return files;
  }
}
