package dev.deltaforge.spark.shuffle;

import java.util.List;
import java.util.Set;
import org.apache.spark.HashPartitioner;
import org.apache.spark.rdd.RDD;
import org.apache.spark.rdd.ShuffledRDD;
import scala.Tuple2;
import scala.reflect.ClassTag;

/** Some tasks, and the shuffle that they write if they send anything. */
public final class ShuffleStage {
  private final ShardRdd<?> tasks;
  private final List<ShuffleStage> sources;

  /** Its records are bundles, keyed by their partitions. Null if it would have no partition. */
  private final RDD<Tuple2<Integer, byte[]>> shuffle;

  /** How much its tasks sent, once that is known. */
  long bytes;

  private boolean kept = true;

  ShuffleStage(ShardRdd<?> tasks, int partitions, List<ShuffleStage> sources) {
    this.tasks = tasks;
    this.sources = sources;
    shuffle = partitions == 0 ? null : shuffle(tasks, partitions);
  }

  /**
   * Returns an RDD on which any action runs the tasks. It may end with {@link StageEnd.Reached}.
   */
  public RDD<?> job() {
    return shuffle == null ? tasks : new StageEnd(shuffle);
  }

  RDD<Tuple2<Integer, byte[]>> shuffle() {
    return shuffle;
  }

  boolean isKept() {
    return kept;
  }

  /**
   * Has the executors delete the shuffle. Should a later job need it after all, Spark makes it
   * again. No job that depends on it may be running.
   */
  void drop() {
    kept = false;
    if (shuffle != null && !tasks.context().isStopped()) {
      tasks.sparingSources(() -> shuffle.cleanShuffleDependencies(/* blocking= */ false));
    }
  }

  /** Adds this shuffle, and all that Spark would read to make a lost part of it again. */
  void addLineageTo(Set<ShuffleStage> needed) {
    if (needed.add(this)) {
      sources.forEach(source -> source.addLineageTo(needed));
    }
  }

  @SuppressWarnings({"unchecked", "rawtypes"}) // Java sees no Integer in Scala's Int.
  private static RDD<Tuple2<Integer, byte[]>> shuffle(ShardRdd<?> tasks, int partitions) {
    ClassTag<byte[]> bundle = ClassTag.apply(byte[].class);
    return new ShuffledRDD(tasks, new HashPartitioner(partitions), ClassTag.Int(), bundle, bundle)
        .setSerializer(BundleSerializer.INSTANCE);
  }
}
