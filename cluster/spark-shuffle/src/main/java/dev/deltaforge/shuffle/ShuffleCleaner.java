package dev.deltaforge.shuffle;

import dev.deltaforge.spark.host.AbandonedFolders;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.stream.Stream;
import org.apache.spark.MapOutputTrackerWorker;
import org.apache.spark.SparkEnv;
import org.apache.spark.shuffle.IndexShuffleBlockResolver;
import org.apache.spark.util.ThreadUtils;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Frees an executor's disk, in a thread of its own, since a busy disk must not stop the heartbeat.
 */
final class ShuffleCleaner implements AutoCloseable {

  private final SparkEnv spark = SparkEnv.get();
  private final ExecutorService thread =
      ThreadUtils.newDaemonSingleThreadExecutor("shuffle-cleaner");
  private AbandonedFolders abandonedFolders;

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

  /** Deletes those shuffles, and all that this worker's earlier executors left. */
  void clean(List<Integer> shuffles) {
    thread.execute(
        () -> {
          for (int shuffle : shuffles) {
            spark.unregisterShuffleFromAllManagers(shuffle);
            if (spark.mapOutputTracker() instanceof MapOutputTrackerWorker tracker) {
              tracker.unregisterShuffle(shuffle);
            }
          }
          deleteAbandonedFolders();
        });
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }

  private void deleteAbandonedFolders() {
    if (spark.executorId().equals("driver")) {
      return;
    }
    if (abandonedFolders == null) {
      Path own = spark.blockManager().diskBlockManager().localDirs()[0].toPath();
      abandonedFolders = new AbandonedFolders(own, "deltaforge-shuffle.lock");
    }
    abandonedFolders.delete();
  }
}
