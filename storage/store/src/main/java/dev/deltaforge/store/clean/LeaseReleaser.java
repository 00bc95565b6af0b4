package dev.deltaforge.store.clean;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends leases on a full disk. To end one is a commit, which needs room, and the lease may be what
 * keeps clean-up from making any. So its holder leaves an empty file, which needs no block, and
 * clean-up takes the lease for one whose time has run out. That is as safe as a fast clock is.
 */
public record LeaseReleaser(Storage storage) {
  private static final Logger LOG = LoggerFactory.getLogger(LeaseReleaser.class);
  private static final String PREFIX = "released-";

  /** Runs the commit that ends a lease, or else leaves the file. Never fails. */
  public void release(String lease, long version, Runnable commit) {
    try {
      try {
        commit.run();
      } catch (DeltaForgeException e) {
        storage.putIfAbsent(pathOf(lease), new byte[0]);
      }
    } catch (DeltaForgeException e) {
      LOG.warn("Version {} is kept until a lease runs out: {}", version, e.getMessage());
    }
  }

  /** Returns the names of the leases whose holders have left a file. */
  public List<String> pending() {
    return storage.list(Folders.LOGS).stream()
        .filter(name -> name.startsWith(PREFIX))
        .map(name -> name.substring(PREFIX.length()))
        .toList();
  }

  /** Deletes the files of leases that the retention log now shows to have run out. */
  public void forget(List<String> leases) {
    if (!leases.isEmpty()) {
      storage.delete(leases.stream().map(LeaseReleaser::pathOf).toList());
    }
  }

  private static String pathOf(String lease) {
    return Folders.LOGS + "/" + PREFIX + lease;
  }
}
