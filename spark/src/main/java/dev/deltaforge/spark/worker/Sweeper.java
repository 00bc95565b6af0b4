package dev.deltaforge.spark.worker;

import dev.deltaforge.spark.cache.CachedFiles;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.stream.Stream;
import org.apache.spark.MapOutputTrackerWorker;
import org.apache.spark.SparkEnv;
import org.apache.spark.shuffle.IndexShuffleBlockResolver;
import org.apache.spark.util.ThreadUtils;
import org.slf4j.LoggerFactory;
import scala.jdk.javaapi.CollectionConverters;

/** Frees an executor's disk, in a thread of its own, since a busy disk must not stop the pulse. */
final class Sweeper implements AutoCloseable {
  private final Site site;
  private final SparkEnv spark = SparkEnv.get();
  private final ExecutorService thread = ThreadUtils.newDaemonSingleThreadExecutor("sweeper");
  private Leftovers leftovers;
  private volatile long freeBytes = Long.MAX_VALUE;

  Sweeper(Site site) {
    this.site = site;
  }

  /** Returns the shuffles that this executor has files of, or knows the senders of. */
  List<Integer> shuffles() {
    if (!spark.isShuffleManagerInitialized()) {
      return List.of();
    }
    IndexShuffleBlockResolver files =
        (IndexShuffleBlockResolver) spark.shuffleBlockResolver().get();
    Stream<Object> read =
        spark.mapOutputTracker() instanceof MapOutputTrackerWorker tracker
            ? CollectionConverters.asJava(tracker.mapStatuses()).keySet().stream()
            : Stream.empty();
    return Stream.concat(files.taskIdMapsForShuffle().keySet().stream(), read)
        .map(Integer.class::cast)
        .distinct()
        .toList();
  }

  /** Returns how much of the disk was free after the last sweep. */
  long freeBytes() {
    return freeBytes;
  }

  /** Deletes those shuffles, and has the cache give way if the disk is still nearly full. */
  void sweep(List<Integer> shuffles) {
    thread.execute(
        () -> {
          for (int shuffle : shuffles) {
            spark.unregisterShuffleFromAllManagers(shuffle);
            if (spark.mapOutputTracker() instanceof MapOutputTrackerWorker tracker) {
              tracker.unregisterShuffle(shuffle);
            }
          }
          deleteLeftovers();
          site.cache().ifPresent(CachedFiles::giveWay);
          freeBytes = site.scratch().toFile().getUsableSpace();
        });
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }

  private void deleteLeftovers() {
    if (spark.executorId().equals("driver")) {
      return;
    }
    try {
      leftovers = leftovers == null ? new Leftovers(site.scratch()) : leftovers;
      leftovers.delete();
    } catch (IOException e) {
      LoggerFactory.getLogger(Sweeper.class).debug("Will try again to delete leftovers", e);
    }
  }
}
