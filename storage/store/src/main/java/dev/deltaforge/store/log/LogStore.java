package dev.deltaforge.store.log;

import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Provenance;
import dev.deltaforge.store.io.Storage;
import java.util.Optional;

/**
 * How one kind of storage keeps a store's logs and its charter. All that differs between the commit
 * protocols of a file system and a bucket is behind this interface. Thread-safe.
 *
 * <p>A store's logs lie under one prefix, their <em>home</em>. A new store or a backup writes them
 * under a prefix of its own, and then installs that, so a store exists whole or not at all.
 */
public interface LogStore {
  /** The first charter's path within a home. */
  String CHARTER = "/charter";

  /** In a bucket, the file that names the first home. */
  String POINTER = Folders.LOGS + "/home";

  /** Returns the logs that suit what the storage's provider can do. */
  static LogStore of(Storage storage) {
    return storage
        .folders()
        .<LogStore>map(FolderLogs::new)
        .orElseGet(() -> new ObjectLogs(storage));
  }

  /** Returns a prefix for logs that no other process knows yet. */
  String newHome();

  /** Makes these logs the store's in one step. Returns false if there is a store already. */
  boolean install(String home);

  /** Comes before the last check that the installed logs may be replaced by these. */
  default void prepareToReplace(String home) {}

  /** Makes each {@link #replace} fail that was prepared before, however long its process sleeps. */
  default void revokeReplacements() {}

  /**
   * Puts these logs in the place of the installed ones, which nobody may be writing to. Whenever it
   * is cut short, the store has the earlier logs or these.
   */
  void replace(String home);

  /** Returns the confirmed home of the installed logs, if there is a store. */
  Optional<String> home();

  /** Opens the log at a prefix, which is known to have reached the entry {@code leastHead}. */
  CommitLog log(String prefix, long leastHead, IdentityGuard guard);

  /** As the other {@code log}, for logs that are not installed, or for one look. */
  default CommitLog log(String prefix, long leastHead) {
    return log(prefix, leastHead, IdentityGuard.ofUninstalledLogs());
  }

  /** Returns the path of the current charter. */
  String charter(String home);

  /** Puts another charter in the place of the current one, in one step. */
  void replaceCharter(String home, byte[] charter);

  /**
   * Marks the logs so that {@link #provenance} can tell them from their copies. This never fails.
   */
  void markAsOriginal(String home);

  /** Returns whether the logs are a plain copy of marked ones. */
  Provenance provenance(String home);
}
