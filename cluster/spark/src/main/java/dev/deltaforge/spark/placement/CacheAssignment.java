package dev.deltaforge.spark.placement;

import dev.deltaforge.engine.shuffle.Shards;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.worker.task.FileList;
import dev.deltaforge.worker.task.FileToCache;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Decides which files each executor should cache, and tracks which executors have yet to be told.
 * Thread-safe.
 */
public final class CacheAssignment {

  private List<FileToCache> files = List.of();
  private ShardAssignment assignedWith;
  private final Map<String, FileList> unsent = new HashMap<>();

  /** Replaces the files. */
  public synchronized void want(List<FileToCache> files) {
    this.files = files;
    assignedWith = null;
  }

  synchronized boolean isEmpty() {
    return files.isEmpty();
  }

  /** Returns all of an executor's files if they may have changed since it last asked, else none. */
  synchronized FileList updateFor(String executor, ShardAssignment assignment) {
    if (assignedWith != assignment) {
      assign(assignment);
    }
    FileList update = unsent.remove(executor);
    return update == null ? FileList.NONE : update;
  }

  private void assign(ShardAssignment assignment) {
    assignedWith = assignment;
    unsent.clear();
    Shards shards = assignment.shards();
    for (FileToCache file : files) {
      for (int shard : file.shardsIn(shards)) {
        List<String> preferred = assignment.executors(shard, shards.count());
        filesOf(preferred).ifPresent(list -> list.own().add(file));
        if (Folders.isDerived(file.path())) {
          Stream.of(assignment.standby(shard, shards.count()), assignment.successor(shard))
              .filter(other -> !other.equals(preferred))
              .forEach(other -> filesOf(other).ifPresent(list -> list.standby().add(file)));
        }
      }
    }
  }

  /** A worker's executors share a cache, which the first of them fills. */
  private Optional<FileList> filesOf(List<String> executors) {
    return executors.stream()
        .findFirst()
        .map(first -> unsent.computeIfAbsent(first, id -> FileList.empty()));
  }
}
