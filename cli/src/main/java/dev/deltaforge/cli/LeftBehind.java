package dev.deltaforge.cli;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.lifecycle.restore.Divergence;
import dev.deltaforge.lifecycle.restore.Restore;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.FilePosition;
import dev.deltaforge.store.io.FileStatus;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.model.StoreIdentity;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the batches and the deployment of a store that its restored copy lacks. The launcher runs
 * it before the first server starts on a restored store, once the old one accepts nothing more.
 */
public final class LeftBehind {
  private static final Logger LOG = LoggerFactory.getLogger(LeftBehind.class);

  /** The launcher knows this exit code. */
  private static final int FOUND = 3;

  private static final Duration TIME_FOR_LATE_DATANODES = Duration.ofSeconds(15);

  private LeftBehind() {}

  /** Takes the locations of the restored store and of the old one. */
  public static void main(String[] locations) {
    List<String> lacking = new ArrayList<>();
    try {
      find(locations[0], locations[1], lacking::add);
    } catch (DeltaForgeException e) {
      if (e.code() == ErrorCode.UNAVAILABLE && !hasLostItsLogs(locations[1], locations[0])) {
        throw e;
      }
      // That may well be why it is replaced.
      LOG.warn("Not all of {} can be compared. {}", locations[1], e.getMessage());
    }
    lacking.forEach(it -> LOG.error("{} lacks {} of {}.", locations[0], it, locations[1]));
    System.exit(lacking.isEmpty() && takeOver(locations[0], locations[1]) ? 0 : FOUND);
  }

  /**
   * The launcher's fence stands for a seal, but only of the store that it has fenced. Returns false
   * while a restore is in the way.
   */
  static boolean takeOver(String restoredLocation, String oldLocation) {
    try (Store restored = Store.open(Storage.at(restoredLocation))) {
      boolean isDone =
          restored
              .succession()
              .followed()
              .filter(it -> it.location().equals(oldLocation) || isAt(it.identity(), oldLocation))
              .map(it -> restored.succession().succeedFenced(it.identity()))
              .orElse(true);
      if (!isDone) {
        LOG.error(
            "{} lacks no batch, but a restore to it has not ended. If that has failed or was killed, repeat it.",
            restoredLocation);
      }
      return isDone;
    }
  }

  private static boolean isAt(StoreIdentity identity, String location) {
    try (Store store = Store.open(Storage.at(location))) {
      return store.identity().equals(identity);
    } catch (DeltaForgeException unreadable) {
      return false;
    }
  }

  /** Describes what is lacking as it is found, so that one damaged log does not hide the other. */
  static void find(String restoredLocation, String oldLocation, Consumer<String> lacking) {
    try (Store restored = Store.open(Storage.at(restoredLocation))) {
      if (Restore.forgoesCatchUp(restored)) {
        return;
      }
      try (Store old = Store.open(Storage.at(oldLocation))) {
        // A store that `init` has made is a fresh start.
        if (restored.id().equals(old.id()) || restored.cameFromBackup()) {
          List<String> found = new ArrayList<>();
          Divergence.findLacking(old, restored, lacking.andThen(found::add));
          if (found.isEmpty() && restored.id().equals(old.id())) {
            Divergence.newerVersion(old, restored).ifPresent(lacking);
          }
        }
      }
    }
  }

  /** HDFS calls a file without any replica unavailable, however long its disks have been gone. */
  private static boolean hasLostItsLogs(String old, String restored) {
    LockSupport.parkNanos(TIME_FOR_LATE_DATANODES.toNanos());
    try (Storage lost = Storage.at(old);
        Storage sound = Storage.at(restored)) {
      return lacksReplicas(lost) && !lacksReplicas(sound);
    }
  }

  private static boolean lacksReplicas(Storage storage) {
    List<FilePosition> files = new ArrayList<>();
    storage.walk(
        Folders.LOGS,
        path -> !Folders.nameOf(path).startsWith("."),
        (path, status) -> {
          if (status.kind() == FileStatus.Kind.FILE && status.bytes() > 0) {
            files.add(new FilePosition(path, 0, 1));
          }
        });
    return storage.holders(files).stream().anyMatch(Set::isEmpty);
  }
}
