package dev.deltaforge.store;

import dev.deltaforge.store.Draft.DraftFolders;
import dev.deltaforge.store.model.Version;
import java.util.Optional;
import java.util.function.Function;

/**
 * The folders of a draft whose base is not yet published, for work that outlasts several versions.
 *
 * <p>Clean-up takes them for any other draft's: it leaves them alone until their version is
 * published, unless it takes their writer for dead. Only that version can be the first to name
 * their files. Thread-safe.
 */
public final class FutureDraft implements AutoCloseable {
  private final DraftFolders folders;
  private final Function<Version, Draft> draftAfter;
  private boolean isTaken;

  /** {@code draftAfter} makes a draft with folders of the same name. */
  FutureDraft(DraftFolders folders, Function<Version, Draft> draftAfter) {
    this.folders = folders;
    this.draftAfter = draftAfter;
  }

  /** Makes the folder for kept input, which another process may then abandon with the other. */
  public String inputFolder() {
    folders.allowAbandoning();
    return folders.input();
  }

  public String stateFolder() {
    return folders.state();
  }

  /** Returns whether another process has deleted its files. */
  public boolean isAbandoned() {
    return folders.areLost();
  }

  /**
   * Becomes the draft after {@code base}, which must be the version before its own. Returns nothing
   * if another process has abandoned it.
   */
  public synchronized Optional<Draft> after(Version base) {
    if (isAbandoned()) {
      return Optional.empty();
    }
    Draft draft = draftAfter.apply(base);
    // So that it is sealed before its commit, and deletes both folders if it is closed without one.
    draft.allowAbandoning();
    var unused = draft.stateFolder();
    isTaken = true;
    return Optional.of(draft);
  }

  /** Deletes its files, unless it has become a draft. */
  @Override
  public synchronized void close() {
    if (!isTaken) {
      folders.close();
    }
  }
}
