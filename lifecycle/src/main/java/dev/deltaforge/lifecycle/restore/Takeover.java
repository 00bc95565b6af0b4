package dev.deltaforge.lifecycle.restore;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.Usage;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Storage;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Lets a restored store take the place of the old one, with every batch that the old one has ever
 * confirmed, or with a list of those that it lacks. Wherever it is cut short, at most one of the
 * two accepts batches, and a repeat goes on.
 */
public record Takeover(Restore restore, Store old) {
  /** Returns whether the restored store is the old one's successor already, and then opens that. */
  public boolean finishIfHandedOver() {

    try (Storage target = Storage.at(restore.location())) {
      if (!Store.exists(target)) {
        return false;
      }
    }
    try (Store restored = openRestored()) {
      boolean isSuccessor = restored.succession().succeeds(old);
      if (isSuccessor) {
        restored.succession().stopFollowing();
      }
      return isSuccessor;
    }
  }

  public void run() {
    // So a restore that cannot succeed leaves the old store at work.
    restore.catchUpFrom(old);
    var unused =
        afterSeal(
            true,
            () -> {
              restore.catchUpFrom(old);
              return Optional.empty();
            });
  }

  /** As {@link #run}, but if the old store cannot be copied, it returns what must be sent again. */
  public Optional<Salvage.Report> runOrSalvage(Path folder) {
    Usage.require(
        restore.isComparableTo(old),
        """
          %s has lost ids, so nothing shows that the backup is of its history. Nothing was changed. \
          Stop its servers, repeat the command without --take-over, and then with --no-catch-up alone."""
            .formatted(old.storage().location()));
    Salvage.prepare(folder);
    boolean hasCaughtUp = restore.catchUpOrRestoreBackup(old);
    return afterSeal(
        hasCaughtUp,
        () -> {
          Optional<Salvage.Report> report = restore.catchUpOrSalvage(old, folder);
          if (report.isPresent()) {
            try (Store restored = openRestored()) {
              Salvage.markAsFinal(folder, restored);
            }
          }
          return report;
        });
  }

  private Optional<Salvage.Report> afterSeal(
      boolean hasCaughtUp, Supplier<Optional<Salvage.Report>> catchUp) {
    seal(hasCaughtUp);
    Optional<Salvage.Report> salvaged;
    try {
      salvaged = catchUp.get();
      try (Store restored = openRestored()) {
        if (salvaged.isPresent()) {
          Restore.forgoCatchUp(restored);
        } else {
          Divergence.findLacking(restore.withIdsAndJobs(old), restored, this::refuseWithout);
          Divergence.newerVersion(restore.withIdsAndJobs(old), restored)
              .ifPresent(this::refuseOlder);
        }
      }
    } catch (DeltaForgeException e) {
      throw e.reworded(
          "%s is sealed, so neither store accepts batches until a takeover succeeds. %s"
              .formatted(old.storage().location(), e.getMessage()));
    }
    try (Store restored = openRestored()) {
      old.succession().handOverTo(restored);
      restored.succession().stopFollowing();
    }
    return salvaged;
  }

  private void refuseWithout(String lacking) {
    throw new DeltaForgeException(
        ErrorCode.UNAVAILABLE,
        "%s still lacks %s. Stop all that uses it, and repeat the command."
            .formatted(restore.location(), lacking));
  }

  private void refuseOlder(String version) {
    throw new DeltaForgeException(
        ErrorCode.BAD_USAGE,
        "%1$s has all batches, but lacks %2$s, which readers may have seen. Run `deltaforge run %1$s`, with --mode full if no batch is pending, and repeat the command."
            .formatted(restore.location(), version));
  }

  private void seal(boolean hasCaughtUp) {
    boolean wasSealed = old.succession().seal().isPresent();
    try (Storage target = Storage.at(restore.location())) {
      old.succession().sealFor(target.location());
    } catch (DeltaForgeException e) {
      String message =
          hasCaughtUp
              ? """
              Cannot seal %s, so %s has caught up but has not taken over. %s
              If that lasts, stop all that writes to the old store, catch up once more, and then \
              restore with --no-catch-up, which keeps all that the restored store has got."""
              : """
              Cannot seal %s, so nothing was salvaged, and %s has only the backup or an earlier copy. %s
              If that lasts, stop all that writes to the old store, and repeat the command without --take-over. \
              Then restore with --no-catch-up, and take the salvage's steps.""";
      throw wasSealed
          ? e
          : e.reworded(
              message.formatted(old.storage().location(), restore.location(), e.getMessage()));
    }
  }

  private Store openRestored() {
    return Store.open(Storage.at(restore.location()));
  }
}
