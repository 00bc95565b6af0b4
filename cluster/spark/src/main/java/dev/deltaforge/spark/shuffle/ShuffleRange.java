package dev.deltaforge.spark.shuffle;

import java.io.Serializable;
import java.util.List;
import org.apache.spark.Partition;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import scala.Tuple2;
import scala.collection.Iterator;
import scala.jdk.javaapi.CollectionConverters;

/** A range of a shuffle's partitions, one for each shard. Shard 0 has partition {@code offset}. */
record ShuffleRange(RDD<Tuple2<Integer, byte[]>> shuffle, int offset) implements Serializable {
  private record Index(int index) implements Partition {}

  /** Returns a shard's bundles. Each range is opened when the one before it has been read. */
  static Iterator<byte[]> read(List<ShuffleRange> ranges, int shard, TaskContext context) {
    return CollectionConverters.asScala(ranges.iterator())
        .flatMap(range -> range.shuffle.iterator(new Index(range.offset + shard), context))
        .map(Tuple2::_2);
  }
}
