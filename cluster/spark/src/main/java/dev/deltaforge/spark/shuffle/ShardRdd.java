package dev.deltaforge.spark.shuffle;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.apache.spark.Dependency;
import org.apache.spark.Partition;
import org.apache.spark.SparkContext;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.storage.StorageLevel;
import scala.Tuple2;
import scala.collection.Iterator;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;
import scala.reflect.ClassTag;

/**
 * The tasks of one stage, each of which reads bundles and writes bundles, on its shard's host if
 * possible. Spark ships the function and the ranges to every task, and each {@link TaskPartition}
 * only to its own.
 */
final class ShardRdd<D> extends RDD<Tuple2<Integer, byte[]>> {
  private static final long serialVersionUID = 1;

  record TaskPartition<D>(int index, int shard, Checksummed<D> description) implements Partition {}

  private final TaskFunction<D> work;
  private final List<ShuffleRange> ranges;
  private final InlineRelay inlineRelay;
  private final transient List<TaskPartition<D>> tasks;
  private final transient IntFunction<List<String>> locations;
  private transient boolean posesAsPersisted;

  ShardRdd(
      SparkContext spark,
      TaskFunction<D> work,
      List<ShuffleRange> ranges,
      InlineRelay inlineRelay,
      List<TaskPartition<D>> tasks,
      IntFunction<List<String>> locations) {
    super(spark, dependencies(ranges, inlineRelay), ClassTag.apply(Tuple2.class));
    this.work = work;
    this.ranges = List.copyOf(ranges);
    this.inlineRelay = inlineRelay;
    this.tasks = tasks;
    this.locations = locations;
  }

  @Override
  public Partition[] getPartitions() {
    return tasks.toArray(Partition[]::new);
  }

  @Override
  public Seq<String> getPreferredLocations(Partition partition) {
    return CollectionConverters.asScala(locations.apply(((TaskPartition<?>) partition).shard()))
        .toList();
  }

  @Override
  public Iterator<Tuple2<Integer, byte[]>> compute(Partition partition, TaskContext context) {
    @SuppressWarnings("unchecked") // It is one of this RDD's own.
    TaskPartition<D> task = (TaskPartition<D>) partition;
    // Before the work, so that a lost block does not waste it.
    Iterator<Tuple2<Integer, byte[]>> relayed =
        CollectionConverters.asScala(inlineRelay.gather(task.shard(), context));

    Iterator<byte[]> bundles = ShuffleRange.read(ranges, task.shard(), context);
    return CollectionConverters.asScala(
            work.run(task.description().get(), CollectionConverters.asJava(bundles), context))
        .concat(() -> relayed);
  }

  /** Spark's clean-up of a shuffle goes on to its ancestors, until it meets a persisted RDD. */
  void sparingSources(Runnable cleanUp) {
    posesAsPersisted = true;
    try {
      cleanUp.run();
    } finally {
      posesAsPersisted = false;
    }
  }

  @Override
  public StorageLevel getStorageLevel() {
    return posesAsPersisted ? StorageLevel.DISK_ONLY() : super.getStorageLevel();
  }

  private static Seq<Dependency<?>> dependencies(
      List<ShuffleRange> ranges, InlineRelay inlineRelay) {
    return CollectionConverters.asScala(
            Stream.concat(ranges.stream(), inlineRelay.ranges().stream())
                .<Dependency<?>>map(range -> range.shuffle().dependencies().head())
                .distinct()
                .toList())
        .toList();
  }
}
