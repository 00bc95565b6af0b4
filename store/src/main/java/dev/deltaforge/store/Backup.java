package dev.deltaforge.store;

import dev.deltaforge.store.error.DamagedFileException;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Mirror;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.ledger.FoldedIds;
import dev.deltaforge.store.ledger.Ledger;
import dev.deltaforge.store.model.Version;
import java.util.List;

/**
 * Copies a store that is being written to: the logs first, and then the files that they name.
 *
 * <p>A pin keeps the files of versions. Nothing keeps pending batches or folded ids, but they go
 * only after a new version or a new fold. So they and the logs are copied again, which costs only
 * what is new, until neither came between. The logs get their name last: a copy is whole, or no
 * store.
 */
record Backup(Store store, Ledger ledger, Storage target) {
  private static final int ATTEMPTS = 1000;
  private static final String ASIDE = ".new-" + Folders.LOGS;

  private record Moment(long version, FoldedIds ids) {}

  Version make() {
    target.makeRoot();
    if (!target.list("").isEmpty()) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "%s is not empty, and was left as it is. Choose an empty directory."
              .formatted(target.location()));
    }
    Folders.DATA.forEach(target::makeFolder);
    Mirror mirror = new Mirror(store.storage(), target);
    Pin pin = pinOldest();
    try (RenewingPin unused = new RenewingPin(pin)) {
      long head = copyLogsAndBatches(mirror);
      List.of(Folders.JOBS, Folders.INPUT, Folders.STATE).forEach(it -> mirror.update(it, it));
      store.requireKept(pin.version());
      for (String file : store.state(head).files()) {
        if (!Folders.isDerived(file) && target.stamp(file).isEmpty()) {
          throw new DamagedFileException(file, "it is missing, so no backup was made");
        }
      }
      target.move(ASIDE, Folders.LOGS);
      pin.endIn(Ledger.open(target).upkeep());
      return store.version(head);
    }
  }

  private Pin pinOldest() {
    while (true) {
      try {
        return store.pin(store.oldestKept(), RenewingPin.LEASE);
      } catch (DeltaForgeException e) {
        if (e.code() != ErrorCode.EXPIRED) {
          throw e;
        }
      }
    }
  }

  /** Returns the newest version in the copied logs. */
  private long copyLogsAndBatches(Mirror mirror) {
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      Moment before = now();
      boolean whole = Ledger.copy(mirror, ASIDE);
      List.of(Folders.IDS, Folders.UPLOADS).forEach(it -> mirror.update(it, it));
      if (whole && now().equals(before)) {
        return before.version;
      }
    }
    throw new DeltaForgeException(
        ErrorCode.UNAVAILABLE,
        """
        Versions come faster than their batches can be copied, so %s holds no backup. Empty it, \
        and try again with more time between runs."""
            .formatted(target.location()));
  }

  private Moment now() {
    return new Moment(store.head().number(), ledger.upkeep().get().ids());
  }
}
