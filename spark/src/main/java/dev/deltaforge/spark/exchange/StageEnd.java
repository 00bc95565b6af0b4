package dev.deltaforge.spark.exchange;

import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.apache.spark.Partition;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import scala.collection.Iterator;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;
import scala.reflect.ClassTag;

/**
 * One task that depends on a shuffle, and reads none of it. Spark has no public call that runs only
 * the map side of a shuffle.
 */
public final class StageEnd extends RDD<Object> {
  /** By this name a listener can tell it from the engine's work. */
  public static final String NAME = "end of stage";

  private static final long serialVersionUID = 1;

  private record Only(int index) implements Partition {}

  private final transient Supplier<List<String>> hosts;

  StageEnd(RDD<?> shuffle, Supplier<List<String>> hosts) {
    super(shuffle.context(), shuffle.dependencies(), ClassTag.Object());
    this.hosts = hosts;
    setName(NAME);
  }

  @Override
  public Partition[] getPartitions() {
    return new Partition[] {new Only(0)};
  }

  @Override
  public Seq<String> getPreferredLocations(Partition partition) {
    return CollectionConverters.asScala(hosts.get()).toList();
  }

  @Override
  public Iterator<Object> compute(Partition partition, TaskContext context) {
    return CollectionConverters.asScala(Collections.emptyIterator());
  }
}
