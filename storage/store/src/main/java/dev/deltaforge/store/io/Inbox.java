package dev.deltaforge.store.io;

import java.util.List;

/** Moves a producer's files into a store, and back if no batch accepts them. Thread-safe. */
public interface Inbox {
  /**
   * Renames a folder, or a file, in one step. Returns false if it is missing, or the target is a
   * folder that holds something.
   */
  boolean move(String from, String to);

  /**
   * As {@link #move}, but returns false if there is any target, where that might replace a file.
   */
  default boolean moveIfFree(String from, String to) {
    return move(from, to);
  }

  /**
   * Returns false if a {@link #move} is bound to fail, since the folder is on another mount, or if
   * the store's user might not be able to read what root has moved.
   */
  default boolean canMove(String path, String folder) {
    return true;
  }

  /**
   * Returns those of the files that may have a writer which {@link Storage#openForWriting} cannot
   * see.
   */
  default List<String> mayHaveUnseenWriters(List<String> files) {
    return List.of();
  }

  /** Returns those of the files that a cheap check proves to have no writer. */
  default List<String> surelyClosed(List<String> files) {
    return List.of();
  }

  /**
   * Makes a finished file that someone else wrote as durable as our own. Returns false if that
   * cannot be promised.
   */
  boolean secure(String path);

  /** Deletes a folder if it holds nothing. A file that arrives at the same moment is safe. */
  void deleteIfEmpty(String folder);
}
