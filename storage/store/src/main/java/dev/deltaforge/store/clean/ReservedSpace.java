package dev.deltaforge.store.clean;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.DiskFullException;
import dev.deltaforge.store.io.FolderStorage;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.function.Supplier;

/** Files that only take up room, so that on a full disk clean-up can still commit its fence. */
public record ReservedSpace(Storage storage) {
  public static final String PATH = Folders.LOGS + "/reserve";
  private static final int BYTES = 256 << 10;
  private static final int STEPS = 16;

  /** A DataNode takes no file unless a whole block fits, and the smallest has 1 MiB. */
  private static final int BYTES_ON_HDFS = 4 << 20;

  /** Empty files, each of which holds an inode. A commit that starts an epoch needs two. */
  private static final List<String> INODES = List.of(PATH + "-1", PATH + "-2", PATH + "-3");

  /** Does work that is safe to repeat, once more without the reserve if the disk is full. */
  public <T> T spendIfNeeded(Supplier<T> work) {
    T result;
    try {
      result = work.get();
    } catch (DiskFullException e) {
      return spend(work);
    }
    refill();
    return result;
  }

  /**
   * As {@link #spendIfNeeded}, for a commit that frees nothing itself, but may let clean-up do so.
   * Half of the reserve is left for that.
   */
  public <T> T borrowIfNeeded(Supplier<T> commit) {
    try {
      return commit.get();
    } catch (DiskFullException e) {
      if (storage.size(PATH).orElse(0) < wantedBytes(storage) / 2) {
        throw e;
      }
      return spend(commit);
    }
  }

  /** What the work leaves of the reserve is taken back, or the next uploads would get it. */
  private <T> T spend(Supplier<T> work) {
    storage.delete(INODES);
    storage.delete(List.of(PATH));
    try {
      return work.get();
    } finally {
      int whole = wantedBytes(storage);
      int bytes = whole;
      while (!refill(bytes) && bytes > whole / STEPS) {
        bytes -= whole / STEPS;
      }
    }
  }

  private static int wantedBytes(Storage storage) {
    return storage.location().startsWith("hdfs://") ? BYTES_ON_HDFS : BYTES;
  }

  /** Makes what is missing of the reserve, as far as there is room. */
  public void refill() {
    refill(wantedBytes(storage));
  }

  /** Returns false if so much does not fit. A bucket does not fill up, and needs none. */
  private boolean refill(int wanted) {
    return storage.folders().map(folders -> refill(folders, wanted)).orElse(true);
  }

  private static boolean refill(FolderStorage storage, int wanted) {
    try {
      OptionalLong size = storage.size(PATH);
      if (size.orElse(0) < wanted) {
        // Zeros would take no room on a file system that compresses.
        byte[] noise = new byte[wanted];
        new Random(0).nextBytes(noise);
        if (size.isEmpty()) {
          storage.putIfAbsent(PATH, noise);
        } else {
          storage.replace(PATH, noise);
        }
      }
      if (storage.stamp(INODES.get(INODES.size() - 1)).isEmpty()) {
        INODES.forEach(file -> storage.putIfAbsent(file, new byte[0]));
      }
    } catch (DeltaForgeException e) {
      // The work is done, and the next clean-up tries again. HDFS frees room only a little later.
      return !(e instanceof DiskFullException);
    }
    return true;
  }
}
