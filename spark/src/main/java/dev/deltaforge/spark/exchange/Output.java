package dev.deltaforge.spark.exchange;

import java.util.List;
import java.util.Set;
import org.apache.spark.MapOutputTrackerMaster;
import org.apache.spark.Partitioner;
import org.apache.spark.ShuffleDependency;
import scala.Option;
import scala.reflect.ClassTag;

/** The shuffle that some tasks write. Submit it to run them. */
public final class Output {
  private final ShuffleDependency<byte[], Object, Object> shuffle;
  private final List<Output> sources;

  /** How much its tasks sent, once that is known. */
  long bytes;

  private boolean kept = true;

  Output(LaneRdd<?> tasks, Partitioner partitioner, List<Output> sources, Replication replication) {
    this.sources = sources;
    shuffle =
        new ShuffleDependency<>(
            tasks,
            partitioner,
            // It is never used: parcels are written and read as they are.
            tasks.context().env().closureSerializer(),
            Option.empty(),
            Option.empty(),
            false,
            new ParcelWriter(replication),
            ClassTag.apply(byte[].class),
            ClassTag.Object(),
            ClassTag.Object());
  }

  public ShuffleDependency<byte[], Object, Object> shuffle() {
    return shuffle;
  }

  /** Returns whether all that its tasks read is there, or can be made again from what is. */
  public boolean canBeMade(MapOutputTrackerMaster tracker) {
    return sources.stream()
        .allMatch(source -> source.kept && (source.isWhole(tracker) || source.canBeMade(tracker)));
  }

  boolean isKept() {
    return kept;
  }

  void markDropped() {
    kept = false;
  }

  private boolean isWhole(MapOutputTrackerMaster tracker) {
    return tracker.getNumAvailableOutputs(shuffle.shuffleId()) == shuffle.rdd().getNumPartitions();
  }

  /** Adds this shuffle, and all that Spark would read to make a lost part of it again. */
  void addLineageTo(Set<Output> needed) {
    if (needed.add(this)) {
      sources.forEach(source -> source.addLineageTo(needed));
    }
  }
}
