package dev.deltaforge.shuffle.fetch;

import java.util.ArrayList;
import java.util.List;
import org.apache.spark.SparkEnv;
import org.apache.spark.storage.BlockManagerId;
import org.apache.spark.storage.ShuffleBlockBatchId;
import org.apache.spark.storage.ShuffleBlockId;
import scala.jdk.javaapi.CollectionConverters;

/**
 * The part of one map output that a task reads.
 *
 * @param location as {@link ReplicaLocations} wrote it
 * @param mapIndex which task of its stage made the output
 * @param bytes Spark's estimate
 */
public record BlockRequest(
    BlockManagerId location, ShuffleBlockBatchId block, int mapIndex, long bytes) {
  int partition() {
    return block.startReduceId();
  }

  /** Asks Spark where that partition of those senders is, and leaves out the empty blocks. */
  public static List<BlockRequest> locate(
      int shuffle, int firstSender, int endSender, int partition) {
    List<BlockRequest> blocks = new ArrayList<>();
    var byLocation =
        SparkEnv.get()
            .mapOutputTracker()
            .getMapSizesByExecutorId(shuffle, firstSender, endSender, partition, partition + 1);
    while (byLocation.hasNext()) {
      var location = byLocation.next();
      for (var part : CollectionConverters.asJava(location._2())) {
        long attempt = ((ShuffleBlockId) part._1()).mapId();
        var block = new ShuffleBlockBatchId(shuffle, attempt, partition, partition + 1);
        blocks.add(new BlockRequest(location._1(), block, (int) part._3(), (long) part._2()));
      }
    }
    return blocks;
  }
}
