package dev.deltaforge.shuffle;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.spark.MapOutputTrackerMaster;
import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerStageSubmitted;
import org.apache.spark.shuffle.sort.io.LocalDiskShuffleDriverComponents;

/**
 * The shuffles whose files the executors are to keep. Each executor asks with its heartbeat, so to
 * drop a shuffle costs no call, where Spark would make one to every executor. Thread-safe.
 */
final class KeptShuffles extends LocalDiskShuffleDriverComponents {
  private final Set<Integer> kept = ConcurrentHashMap.newKeySet();
  private volatile MapOutputTrackerMaster tracker;

  /** Keeps a dropped shuffle again if Spark has to make it again. Call it before any job. */
  void follow(SparkContext spark) {
    tracker = (MapOutputTrackerMaster) spark.env().mapOutputTracker();
    spark.addSparkListener(
        new SparkListener() {
          @Override
          public void onStageSubmitted(SparkListenerStageSubmitted stage) {
            stage.stageInfo().shuffleDepId().foreach(shuffle -> kept.add((Integer) shuffle));
          }
        });
  }

  /**
   * Returns those of {@code held} that are to be deleted. A late event may have left one as kept.
   */
  List<Integer> dropped(List<Integer> held) {
    return held.stream().filter(id -> !kept.contains(id) || !tracker.containsShuffle(id)).toList();
  }

  @Override
  public void registerShuffle(int shuffle) {
    kept.add(shuffle);
  }

  @Override
  public void removeShuffle(int shuffle, boolean blocking) {
    kept.remove(shuffle);
  }

  /**
   * Map output may outlive its executor, so Spark must not rerun every finished task of one that
   * dies. The supervisor withdraws the outputs that had no replica.
   */
  @Override
  public boolean supportsReliableStorage() {
    return true;
  }
}
