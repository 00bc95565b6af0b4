package dev.deltaforge.store.io;

import dev.deltaforge.zset.io.FileIO;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * All that a store needs of the place that holds it: immutable files that can be created, read,
 * listed and deleted. Thread-safe.
 *
 * <p>A path is names joined by slashes, and a <em>prefix</em> is a path with files under it. There
 * need be no folders, so callers must not count on an empty prefix being listed, nor on a deleted
 * prefix keeping a late writer out.
 *
 * <p>A change that returns is durable, unless its method says otherwise. A change that throws has
 * an unknown outcome: it may have happened, or happen later.
 */
public interface ObjectStore extends FileIO, AutoCloseable {
  /** Returns what another process passes to {@link Storage#at} to reach the same files. */
  String location();

  /**
   * Makes a whole file appear in one step, and returns true to at most one caller. False means that
   * the path is taken, perhaps by an earlier try of this very call, or that a file system lacks the
   * folder. May leave a file beside it whose name starts with a dot.
   */
  boolean putIfAbsent(String path, byte[] content);

  /** Returns the size of a file, or none if the path is a prefix or missing. */
  OptionalLong size(String path);

  /**
   * Describes a file or a prefix, without following a link at the path's end. A prefix is a {@code
   * FOLDER}, and no older than the files that were created directly under it.
   */
  Optional<FileStatus> status(String path);

  /**
   * Returns the names directly under a prefix, in no order. Those that come or go during the call
   * may be left out.
   */
  List<String> list(String prefix);

  /**
   * Deletes these files, and all under these prefixes, in no order and not in one step. A single
   * file may be back after a loss of power, until {@link Storage#sync}. Nothing behind a link is
   * deleted. A bucket may receive the request again later, so nothing that matters may be written
   * to these paths afterwards.
   */
  void delete(Collection<String> paths);

  /**
   * Deletes a file, or a prefix that has none, so that its path may be written again: if this
   * returns, no request to delete it is still on its way. Nobody else may be changing the path.
   */
  default void deleteForReuse(String path) {
    delete(List.of(path));
  }

  @Override
  void close();
}
