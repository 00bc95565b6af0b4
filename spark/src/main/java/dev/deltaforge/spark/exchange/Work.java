package dev.deltaforge.spark.exchange;

import java.io.Serializable;
import java.util.Iterator;
import org.apache.spark.TaskContext;

/** What all the tasks of a stage do, each to a description of its own. */
public interface Work<D> extends Serializable {
  /** Takes the parcels sent to a task, and returns those that it sends, by stage and lane. */
  Iterator<byte[]> run(D description, Iterator<byte[]> parcels, TaskContext context);
}
