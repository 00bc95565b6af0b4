package dev.deltaforge.spark.fetch;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.spark.SparkEnv;
import org.apache.spark.storage.BlockManagerId;
import org.apache.spark.storage.ShuffleBlockBatchId;
import org.apache.spark.storage.ShuffleBlockId;
import scala.jdk.javaapi.CollectionConverters;

/**
 * The part of one map output that a task reads.
 *
 * @param location as {@link Holders} wrote it
 * @param mapIndex which task of its stage made the output
 * @param bytes Spark's estimate
 */
public record Wanted(BlockManagerId location, ShuffleBlockBatchId block, int mapIndex, long bytes) {
  /** From {@code start}, and before {@code end}. */
  public record Range(int start, int end) {}

  /** Asks Spark where those partitions of those senders are, and leaves out the empty ones. */
  public static List<Wanted> locate(int shuffle, Range senders, Range partitions) {
    Map<Integer, Wanted> bySender = new LinkedHashMap<>();
    var byLocation =
        SparkEnv.get()
            .mapOutputTracker()
            .getMapSizesByExecutorId(
                shuffle, senders.start(), senders.end(), partitions.start(), partitions.end());
    while (byLocation.hasNext()) {
      var location = byLocation.next();
      for (var part : CollectionConverters.asJava(location._2())) {
        long attempt = ((ShuffleBlockId) part._1()).mapId();
        var block = new ShuffleBlockBatchId(shuffle, attempt, partitions.start(), partitions.end());
        Wanted wanted = new Wanted(location._1(), block, (int) part._3(), (long) part._2());
        bySender.merge(wanted.mapIndex(), wanted, Wanted::plus);
      }
    }
    return new ArrayList<>(bySender.values());
  }

  private Wanted plus(Wanted other) {
    return new Wanted(location, block, mapIndex, bytes + other.bytes);
  }
}
