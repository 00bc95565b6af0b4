package dev.deltaforge.store;

import dev.deltaforge.errors.Usage;
import dev.deltaforge.protocol.CleanUp;
import dev.deltaforge.store.clean.ReservedSpace;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the clean-up of a restored store apart from a repeated restore into that store. Until the
 * restore replaces the logs, clean-up would take the copied files for garbage.
 *
 * <p>Each makes a marker and then looks for the other's, so at least one of the two gives way. No
 * restore replaces the logs of a store that has published a version, so that store needs neither.
 * The same marker keeps a restore apart from servers that {@linkplain #keepLogs begin to use} the
 * store.
 */
public record RestoreFence(Store restored) {
  private static final Logger LOG = LoggerFactory.getLogger(RestoreFence.class);
  private static final String CLEANED = "cleaned";
  private static final String KEPT = "kept-";
  private static final String OPENED = Folders.LOGS + "/" + KEPT + "open";
  private static final String CATCHING_UP = "catching-up-";

  /** Returns false once a restore can only add to these logs. */
  public boolean mayReplaceLogs() {
    return !hasMarker(KEPT) && !mayDelete();
  }

  /** Returns whether a clean-up's deletes may yet arrive, and take files that are copied now. */
  private boolean mayDelete() {
    return hasMarker(CLEANED);
  }

  /**
   * Call this before a catch-up changes the store. Returns the markers to delete once it has done
   * all: its own, and those of earlier tries.
   */
  public List<String> beginCatchUp() {
    return addMarker(CATCHING_UP);
  }

  /** Returns whether the store has ever been allowed to take batches of its own. */
  public boolean wasOpened() {
    return restored.storage().confirm(() -> restored.storage().size(OPENED)).isPresent();
  }

  /** Keeps every later restore from replacing these logs, and gives up unfinished catch-ups. */
  void open() {
    if (!wasOpened()) {
      restored.storage().putIfAbsent(OPENED, new byte[0]);
    }
    restored.storage().delete(markers(CATCHING_UP));
  }

  /** Keeps every later restore from replacing these logs, or returns false if one has not ended. */
  boolean keepLogs() {
    // A waiting launcher asks again and again, and its marker would fail the restore.
    if (isUnfinished()) {
      return false;
    }
    String marker = Folders.LOGS + "/" + KEPT + UUID.randomUUID();
    restored.storage().putIfAbsent(marker, new byte[0]);
    if (restored.storage().confirm(this::isUnfinished)) {
      restored.storage().delete(List.of(marker));
      return false;
    }
    return true;
  }

  private boolean hasMarker(String prefix) {
    return restored.storage().list(Folders.LOGS).stream().anyMatch(it -> it.startsWith(prefix));
  }

  /**
   * Keeps out every later clean-up by these logs, and throws if an earlier one may yet delete.
   * Returns the markers of this try and of those that it takes over from, but of no later one.
   */
  List<String> raise() {
    List<String> markers = addMarker(fence() + "-");
    Usage.require(
        !restored.storage().confirm(() -> hasMarker(KEPT)),
        "%s was opened for batches, or a cluster has begun to serve it, so nothing was copied."
            .formatted(restored.storage().location()));
    Usage.require(
        !restored.storage().confirm(this::mayDelete),
        "A clean-up of %s may yet delete files, so none were copied. Restore to another prefix."
            .formatted(restored.storage().location()));
    return markers;
  }

  /** Runs a clean-up, unless a restore has begun to replace these logs. */
  CleanUp clean(Supplier<CleanUp> cleaner) {
    Storage storage = restored.storage();
    // A bucket's deletes may arrive at any later time, so its marker stays.
    boolean stays = storage.hasLateRequests();
    String marker = Folders.LOGS + "/" + CLEANED + (stays ? "" : "-" + UUID.randomUUID());
    if (isRaised()) {
      return nothingCleaned();
    }
    try {
      new ReservedSpace(storage).spendIfNeeded(() -> storage.putIfAbsent(marker, new byte[0]));
      return storage.confirm(this::isRaised) ? nothingCleaned() : cleaner.get();
    } finally {
      if (!stays) {
        storage.delete(List.of(marker));
      }
    }
  }

  private CleanUp nothingCleaned() {
    LOG.warn(
        "A restore to {} has not ended. Nothing is cleaned until it has, or a version is published.",
        restored.storage().location());
    return new CleanUp(restored.kept().oldest(), 0, 0);
  }

  private boolean isRaised() {
    return !markers(fence()).isEmpty();
  }

  private boolean isUnfinished() {
    return isRaised() || !markers(CATCHING_UP).isEmpty();
  }

  private List<String> addMarker(String prefix) {
    List<String> markers = new ArrayList<>(markers(prefix));
    String own = prefix + UUID.randomUUID();
    markers.add(own);
    restored.storage().putIfAbsent(own, new byte[0]);
    return markers;
  }

  private List<String> markers(String prefix) {
    return restored.storage().list("").stream().filter(name -> name.startsWith(prefix)).toList();
  }

  /** The logs that take the place of these have another identity. */
  private String fence() {
    return "replacing-" + restored.identity();
  }
}
