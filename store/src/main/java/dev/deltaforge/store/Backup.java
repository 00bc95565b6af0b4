package dev.deltaforge.store;

import dev.deltaforge.store.error.DamagedFileException;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Mirror;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.ledger.FoldedIds;
import dev.deltaforge.store.ledger.Ledger;
import dev.deltaforge.store.ledger.Upkeep;
import dev.deltaforge.store.log.Register;
import dev.deltaforge.store.model.Version;
import java.util.List;

/**
 * Copies a store that is being written to: the logs first, and then the files that they name.
 *
 * <p>A pin keeps the files of versions, but not pending batches or folded ids. So clean-up is
 * halted while those and the logs are copied. One that began earlier deletes only batches that the
 * copied versions reflect. If it folds ids, or the halt lapses, or a rollback arrives, they are
 * copied again, which costs only what is new. The logs get their name last: a copy is whole, or no
 * store.
 */
record Backup(Store store, Ledger ledger, Storage target) {
  private static final int ATTEMPTS = 1000;
  private static final String ASIDE = ".new-" + Folders.LOGS;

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
      Pin halt = pin.halting();
      Version head = copyLogsAndBatches(mirror, halt);
      List.of(Folders.JOBS, Folders.INPUT, Folders.STATE).forEach(it -> mirror.update(it, it));
      store.kept().require(pin.version());
      for (String file : store.state(head.number()).files()) {
        if (!Folders.isDerived(file) && target.stamp(file).isEmpty()) {
          throw new DamagedFileException(file, "it is missing, so no backup was made");
        }
      }
      target.move(ASIDE, Folders.LOGS);
      Register<Upkeep> copied = Ledger.open(target).upkeep();
      List.of(pin, halt).forEach(held -> held.endIn(copied));
      return head;
    }
  }

  private Pin pinOldest() {
    while (true) {
      try {
        return store.kept().pin(store.kept().oldest(), RenewingPin.LEASE);
      } catch (DeltaForgeException e) {
        if (e.code() != ErrorCode.EXPIRED) {
          throw e;
        }
      }
    }
  }

  /** Returns the newest version in the copied logs, and ends the halt. */
  private Version copyLogsAndBatches(Mirror mirror, Pin halt) {
    try (halt) {
      for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
        halt.renew(RenewingPin.LEASE);
        FoldedIds ids = ledger.upkeep().get().ids();
        boolean whole = Ledger.copy(mirror, ASIDE);
        List.of(Folders.IDS, Folders.UPLOADS).forEach(it -> mirror.update(it, it));
        if (whole && halt.hasHeld() && ledger.upkeep().get().ids().equals(ids)) {
          Version head = Ledger.headOfCopy(target, ASIDE);
          // An entry can be seen, and so copied, before it is durable.
          if (head.number() <= store.head().number()
              && head.equals(store.version(head.number()))
              && Ledger.copyHoldsItsRollbacks(target, ASIDE)) {
            return head;
          }
        }
      }
    }
    throw new DeltaForgeException(
        ErrorCode.UNAVAILABLE,
        """
        Clean-up would not wait for the batches to be copied, so %s holds no backup. Empty it, \
        see that the machines' clocks agree, and try again."""
            .formatted(target.location()));
  }
}
