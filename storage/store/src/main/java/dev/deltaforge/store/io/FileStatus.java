package dev.deltaforge.store.io;

/**
 * What a name stands for at one moment. A symbolic link is described itself, and not followed.
 *
 * @param id tells it from another file of the same name, and survives a rename but not a copy
 * @param modifiedNanos when its content last changed, by the storage's clock
 */
public record FileStatus(Kind kind, long bytes, long id, long modifiedNanos) {
  /** A {@code LINK} is also anything else that has no content of its own, such as a pipe. */
  public enum Kind {
    FILE,
    FOLDER,
    LINK
  }

  /**
   * Returns whether it may have the content that it had {@code earlier}. Under another id it is a
   * file that has replaced that one, or the same in a copy of the store, and the size cannot tell.
   */
  public boolean mayBeUnchangedSince(FileStatus earlier) {
    return kind == earlier.kind
        && bytes == earlier.bytes
        && (id != earlier.id || modifiedNanos == earlier.modifiedNanos);
  }
}
