package dev.deltaforge.spark.shuffle;

import java.io.Serializable;
import java.util.Iterator;
import org.apache.spark.TaskContext;
import scala.Tuple2;

/** What all the tasks of a stage do, each to a description of its own. */
public interface TaskFunction<D> extends Serializable {
  /**
   * Takes the bundles sent to a task, and returns those that it sends, in the order of their
   * partitions.
   */
  Iterator<Tuple2<Integer, byte[]>> run(
      D description, Iterator<byte[]> bundles, TaskContext context);
}
