package dev.deltaforge.lifecycle;

import dev.deltaforge.engine.run.InventoryCheck;
import dev.deltaforge.engine.state.StateEdit;
import dev.deltaforge.errors.Damage;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.lifecycle.deploy.BundleSweep;
import dev.deltaforge.lifecycle.deploy.Jobs;
import dev.deltaforge.lifecycle.quarantine.PoisonPolicy;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Folders;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Says which findings of an {@link InventoryCheck} fail a backup, and which a restore. */
public final class BackupCheck {
  private static final Logger LOG = LoggerFactory.getLogger(BackupCheck.class);

  private BackupCheck() {}

  /**
   * The damage in a store.
   *
   * @param fatal that with which it cannot go on
   * @param partial that which stops only a source, or concerns only older versions
   */
  public record Findings(List<DamagedFileException> fatal, List<DamagedFileException> partial) {
    /** Throws the first fatal finding. */
    public void requireRestorable() {
      if (!fatal.isEmpty()) {
        throw fatal.get(0);
      }
    }
  }

  /**
   * Checks a fresh backup. Damage to older versions fails it too, unless its source is a backup.
   */
  public static void run(Store copy) {
    Damage.foundBy(() -> check(copy, copy, copy.mayBeUnusedBackup()))
        .ifPresent(
            e -> {
              throw new DeltaForgeException(
                  e.code(),
                  """
          %s
          So no backup was made. Keep the earlier ones, and delete %s. If only older versions name \
          that file, `clean --keep` can expire them."""
                      .formatted(e.getMessage(), copy.storage().location()),
                  e);
            });
  }

  /** Checks a restored store. Partial damage is only a warning, since the original may be gone. */
  public static void ofRestore(Store copy, Store source) {
    check(copy, source, true);
  }

  /** Returns the files that {@link #findingsIn} reads: the store's own, and its jobs' bundles. */
  public static Set<String> filesOf(Store store) {
    Set<String> files = store.atHead(head -> store.requiredFiles().files());
    files.addAll(Jobs.bundlesInUse(store));
    // The damage is to an older version's entry, which is in the set already.
    Damage.unlessDamaged(() -> BundleSweep.olderBundles(store)).ifPresent(files::addAll);
    return files;
  }

  /**
   * Reads all of a store. If its source has no derived files, as a plain copy may, any in the store
   * are an earlier restore's, and are not read.
   */
  public static Findings findingsIn(Store store, Store source) {
    InventoryCheck check =
        new InventoryCheck(
            store, new Lifecycle(PoisonPolicy.FAIL), InventoryCheck.Reader.local(store.storage()));
    boolean hasDerived = !source.storage().list(Folders.STATE).isEmpty();
    List<DamagedFileException> fatal = check.inPendingWork();
    fatal.addAll(check.inNewestVersion(hasDerived ? all -> all : StateEdit::inputOf));
    List<DamagedFileException> partial = check.inSources();
    partial.addAll(check.inOlderVersions());
    if (hasDerived) {
      partial.addAll(check.inOlderTables());
    }
    return new Findings(fatal, partial);
  }

  private static void check(Store copy, Store source, boolean toleratesPartial) {
    Findings found = findingsIn(copy, source);
    found.requireRestorable();
    for (DamagedFileException damage : found.partial) {
      // Lost marks stop only their source, and must not leave the records without a backup.
      if (!toleratesPartial && !damage.path().startsWith(Folders.IDS + "/")) {
        throw damage;
      }
      LOG.warn(
          "The newest version and the batches are sound, but an older version or a source is not. {}",
          damage.getMessage());
    }
  }
}
