package dev.deltaforge.worker.leader;

import dev.deltaforge.engine.shuffle.Shards;
import dev.deltaforge.store.model.State;
import dev.deltaforge.worker.link.Address;
import dev.deltaforge.worker.task.FileList;
import dev.deltaforge.worker.task.FileToCache;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Tells the owners which files to keep in their caches. Thread-safe. */
final class FileLists {
  private final WorkerPool pool;
  private final int partitions;
  private State expected;

  /** By shard, the connection that was told of its files. */
  private List<Connection> told = List.of();

  FileLists(WorkerPool pool, int partitions) {
    this.pool = pool;
    this.partitions = partitions;
  }

  synchronized void tellAll(State state, Pairs pairs) {
    expected = state;
    told = pairs.owners().stream().map(pool::to).toList();
    tell(pairs.owners(), pairs);
  }

  /** Tells only those that are new or back, so that they are warm by the next run. */
  synchronized void tellHeirs(Pairs pairs) {
    if (expected == null) {
      return;
    } else if (told.size() != pairs.shards()) {
      tellAll(expected, pairs);
      return;
    }
    List<Address> heirs = new ArrayList<>();
    told = new ArrayList<>(told);
    for (int shard = 0; shard < pairs.shards(); shard++) {
      Connection owner = pool.to(pairs.owners().get(shard));
      if (owner != told.get(shard) && owner.link().framesHeard() > 0) {
        told.set(shard, owner);
        heirs.add(owner.address());
      }
    }
    tell(heirs, pairs);
  }

  private void tell(List<Address> workers, Pairs pairs) {
    if (workers.isEmpty()) {
      return;
    }
    Shards shards = new Shards(pairs.shards(), partitions);
    Map<Address, FileList> lists = new HashMap<>();
    workers.forEach(worker -> lists.put(worker, FileList.empty()));
    for (FileToCache file : FileToCache.of(expected)) {
      for (int shard : file.shardsIn(shards)) {
        List<Address> pair = pairs.of(shard);
        if (lists.containsKey(pair.get(0))) {
          lists.get(pair.get(0)).own().add(file);
        }
        if (pair.size() > 1 && lists.containsKey(pair.get(1))) {
          lists.get(pair.get(1)).standby().add(file);
        }
      }
    }
    lists.forEach((worker, files) -> pool.to(worker).link().send(files));
  }
}
