package dev.deltaforge.store.io;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.io.IOException;
import java.util.Optional;
import org.slf4j.LoggerFactory;

/**
 * Keeps other users out of a new store or backup, by the mode of its directory. What lies inside
 * follows the umask, but a group may write only to the inbox. A bucket has no modes, and its policy
 * decides.
 */
public final class Privacy {
  private static final int PRIVATE = 0700;
  private static final int SHARED = 0770;
  static final int READABLE = 0750;
  private static final int STICKY = 01000;

  /** The modes and groups of a storage's folders. */
  public interface Modes {
    int of(String folder) throws IOException;

    /** Sets the mode, and any group. New files in a folder that is open to its group inherit it. */
    void set(String folder, int mode, Optional<String> group) throws IOException;
  }

  private Privacy() {}

  /** Opens an empty directory to a group, before a store is made in it. */
  public static void shareWith(String group, Storage storage) {
    Modes modes =
        modesOf(storage).orElseThrow(() -> refusal(storage, "it has no groups of users", null));
    storage.prepare("");
    if (!storage.list("").isEmpty()) {
      throw refusal(storage, "it is not empty", null);
    }
    try {
      modes.set("", SHARED, Optional.of(group));
    } catch (IOException e) {
      throw refusal(storage, "it cannot be given to the group '%s'".formatted(group), e);
    }
  }

  /**
   * Must come before the store's first data. A directory with the mode 770 was shared on purpose,
   * and its group may read it and write to the inbox. Any other is closed to all but its owner.
   */
  public static void protect(Storage storage) {
    Optional<Modes> modes = modesOf(storage);
    if (modes.isEmpty()) {
      return;
    }
    try {
      int mode = modes.get().of("");
      if ((mode & 0777) == SHARED
          || ((mode & 0777) == READABLE && hasSharedInbox(storage, modes.get()))) {
        storage.prepare(Folders.INBOX);
        modes.get().set(Folders.INBOX, SHARED, Optional.empty());
        modes.get().set("", READABLE, Optional.empty());
      } else if ((mode & STICKY) != 0) {
        throw refusal(storage, "it is meant for all users", null);
      } else if ((mode & 0777) != PRIVATE) {
        modes.get().set("", PRIVATE, Optional.empty());
      }
    } catch (IOException e) {
      throw refusal(storage, "it cannot be closed to other users", e);
    }
  }

  /** Takes from a group the right to rename a store's folders, which release 0.4.0 gave it. */
  public static void narrow(Storage storage) {
    Optional<Modes> modes = modesOf(storage);
    try {
      if (modes.isPresent()
          && (modes.get().of("") & 0777) == SHARED
          && hasSharedInbox(storage, modes.get())) {
        modes.get().set("", READABLE, Optional.empty());
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(Privacy.class)
          .warn(
              "Its group can replace the jobs of {}. Have its owner give it the mode 750. {}",
              storage.location(),
              e.toString());
    }
  }

  private static boolean hasSharedInbox(Storage storage, Modes modes) throws IOException {
    return storage.stamp(Folders.INBOX).isPresent() && (modes.of(Folders.INBOX) & 0777) == SHARED;
  }

  private static Optional<Modes> modesOf(Storage storage) {
    return storage.folders().flatMap(FolderStorage::modes);
  }

  private static DeltaForgeException refusal(Storage storage, String problem, IOException cause) {
    return new DeltaForgeException(
        ErrorCode.BAD_USAGE,
        "No store was made in %s, since %s%s. Name a folder that does not exist yet, such as one inside it, and a group only if you are in it."
            .formatted(
                storage.location(),
                problem,
                cause == null ? "" : " (%s)".formatted(cause.toString().lines().findFirst().get())),
        cause);
  }
}
