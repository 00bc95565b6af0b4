package dev.deltaforge.cli;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.lifecycle.deploy.LateDeployments;
import dev.deltaforge.lifecycle.quarantine.AutoQuarantine;
import dev.deltaforge.lifecycle.quarantine.LateReleases;
import dev.deltaforge.protocol.BatchSummary;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.FilePosition;
import dev.deltaforge.store.io.FileStatus;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.model.Batch;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the batches and deployments that a store accepted while its replacement was being restored,
 * and that this lacks. The launcher runs it before the first server starts on a restored store,
 * once the old one accepts nothing more. Earlier ones are the operator's to choose, who may want to
 * be rid of one.
 */
public final class LeftBehind {
  private static final Logger LOG = LoggerFactory.getLogger(LeftBehind.class);

  /** The launcher knows this exit code. */
  private static final int FOUND = 3;

  private static final Duration TIME_FOR_LATE_DATANODES = Duration.ofSeconds(15);
  private static final int NEWEST = 100_000;

  private LeftBehind() {}

  /** Takes the locations of the restored store and of the old one. */
  public static void main(String[] locations) {
    List<String> ids = List.of();
    Optional<String> deployment = Optional.empty();
    try (Store restored = Store.open(Storage.at(locations[0]));
        Store old = Store.open(Storage.at(locations[1]))) {
      Instant since = beginningOf(restored);
      ids = find(restored, old, since);
      deployment = LateDeployments.missedBy(restored, old, since);
    } catch (DeltaForgeException e) {
      if (e.code() == ErrorCode.UNAVAILABLE && !hasLostItsLogs(locations[1], locations[0])) {
        throw e;
      }
      // That may well be why it is replaced.
      LOG.warn("Not all of {} can be compared. {}", locations[1], e.getMessage());
    }
    if (!ids.isEmpty()) {
      LOG.error("{} lacks these batches of {}, oldest first: {}", locations[0], locations[1], ids);
    }
    deployment.ifPresent(it -> LOG.error("{} lacks {} of {}.", locations[0], it, locations[1]));
    System.exit(ids.isEmpty() && deployment.isEmpty() ? 0 : FOUND);
  }

  /** Returns their ids, oldest first. */
  static List<String> find(Store restored, Store old, Instant since) {
    List<BatchSummary> missed = new ArrayList<>();
    // Nobody has chosen against the batches of a store from which the backup does not come.
    boolean areAllLate = isCopy(restored) && !restored.id().equals(old.id());
    boolean nextIsLate = areAllLate;
    for (BatchSummary batch : newestFirst(old)) {
      // Clean-up forgets the times of the oldest. Those may be late too, if the next one is.
      boolean isLate =
          batch.received() == null ? nextIsLate : areAllLate || batch.received().isAfter(since);
      if (isLate && restored.acceptedAs(batch.id()).isEmpty()) {
        // The restored store's runs find their poison records themselves.
        if (!batch.kind().equals(Batch.Kind.QUARANTINE.toString())
            || !AutoQuarantine.isAutomatic(old, batch.id())) {
          missed.add(batch);
        }
      } else if (batch.received() == null) {
        break;
      }
      nextIsLate = isLate;
    }
    Collections.reverse(missed);
    // The repeat of an earlier batch may still give a release something to do.
    return missed.stream()
        .dropWhile(batch -> isNeedlessRelease(restored, old, batch))
        .map(BatchSummary::id)
        .toList();
  }

  private static boolean isNeedlessRelease(Store restored, Store old, BatchSummary batch) {
    try {
      return batch.kind().equals(Batch.Kind.RELEASE.toString())
          && LateReleases.isNeedless(restored, old, batch.id());
    } catch (DeltaForgeException e) {
      LOG.warn("The release '{}' cannot be compared. {}", batch.id(), e.getMessage());
      return false;
    }
  }

  private static boolean isCopy(Store store) {
    return store.storage().status(Folders.LOGS + "/" + Folders.BACKUP_BEGAN).isPresent();
  }

  private static List<BatchSummary> newestFirst(Store old) {
    try {
      return old.listBatches(Long.MAX_VALUE, NEWEST).batches();
    } catch (DeltaForgeException e) {
      LOG.warn("Only the log of batches is compared. {}", e.getMessage());
      List<BatchSummary> batches = new ArrayList<>();
      for (Batch it : old.loggedBatches()) {
        String kind = it.kind().toString();
        batches.add(
            new BatchSummary(0, it.id(), kind, null, null, true, null, it.received(), null));
      }
      Collections.reverse(batches);
      return batches;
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
            files.add(new FilePosition(path, 0));
          }
        });
    return storage.holders(files).stream().anyMatch(Set::isEmpty);
  }

  /** An earlier release's backup has no note of it, but most have a folder that is as old. */
  static Instant beginningOf(Store store) {
    return Instant.EPOCH.plusNanos(
        Stream.concat(Stream.of(Folders.LOGS + "/" + Folders.BACKUP_BEGAN), Folders.DATA.stream())
            .flatMap(path -> store.storage().status(path).stream())
            .mapToLong(FileStatus::modifiedNanos)
            .min()
            .orElse(0));
  }
}
