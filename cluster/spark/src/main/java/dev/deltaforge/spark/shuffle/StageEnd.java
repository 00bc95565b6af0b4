package dev.deltaforge.spark.shuffle;

import java.util.Collections;
import org.apache.spark.Partition;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import scala.collection.Iterator;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;
import scala.reflect.ClassTag;

/**
 * Ends a job once the map side of a shuffle has run, for which Spark has no public call.
 *
 * <p>Spark plans this RDD's only task when all the map output exists. The planning throws, so the
 * job ends there and then, and Spark records it as failed. If the task ran, it would do nothing,
 * but every stage would wait for one more round trip, which no speculative attempt can shorten.
 */
public final class StageEnd extends RDD<Object> {
  private static final long serialVersionUID = 1;

  /** The cause of the failure of a job that has done all its work. */
  public static final class Reached extends RuntimeException {
    private static final long serialVersionUID = 1;

    private Reached() {
      super("This is no failure: the job's map output is complete.", null, false, false);
    }
  }

  private record Only(int index) implements Partition {}

  StageEnd(RDD<?> shuffle) {
    super(shuffle.context(), shuffle.dependencies(), ClassTag.Object());
  }

  @Override
  public Partition[] getPartitions() {
    return new Partition[] {new Only(0)};
  }

  @Override
  public Seq<String> getPreferredLocations(Partition partition) {
    throw new Reached();
  }

  @Override
  public Iterator<Object> compute(Partition partition, TaskContext context) {
    return CollectionConverters.asScala(Collections.emptyIterator());
  }
}
