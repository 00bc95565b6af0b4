package dev.deltaforge.engine.scan;

import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.report.ProgressTracker;
import dev.deltaforge.engine.report.ShardRunner;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Table;
import dev.deltaforge.zset.Digest;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

/** Reads tables or inputs of one version with a runner. No code of {@code job} is run. */
public record VersionScan(
    Store store, long version, Runner runner, JobCode job, ProgressTracker tracker) {
  /** About how much larger rows are as they are read than as they are saved. */
  private static final int EXPANSION = 4;

  /** Returns for each of these tables a split with all its rows. */
  public List<Split> tables(List<String> names) {
    return names.stream().map(name -> Split.of(store, version, name, 0, 1)).toList();
  }

  public VersionAddress address() {
    return new VersionAddress(store.storage().location(), version);
  }

  /**
   * Runs a task for each shard, which is given its part of each of {@code wholes}, the splits that
   * cover all partitions.
   */
  public <R extends Serializable> List<R> read(
      String stage, List<Split> wholes, BiFunction<Integer, List<Split>, Task<R>> taskOf) {
    long bytes = EXPANSION * wholes.stream().mapToLong(Split::bytes).sum();
    Runner place = runner.placeFor(bytes);
    int shards = place.shards(bytes, store.partitions());
    List<Task<R>> tasks = new ArrayList<>();
    for (int i = 0; i < shards; i++) {
      int shard = i;
      tasks.add(taskOf.apply(shard, wholes.stream().map(it -> it.cut(shard, shards)).toList()));
    }
    return new ShardRunner(place, job, tracker).run(stage, shards, tasks).results();
  }

  /** Reads the version's tables, and returns those whose rows do not have their digest. */
  public List<String> tablesThatDiffer() {
    List<Split> wholes = tables(store.version(version).tables().stream().map(Table::name).toList());
    List<ArrayList<Digest>> byShard =
        read(
            "check the tables",
            wholes,
            (shard, splits) -> new DigestTask(shard, splits, address()));
    List<String> differing = new ArrayList<>();
    for (int i = 0; i < wholes.size(); i++) {
      Digest read = Digest.EMPTY;
      for (List<Digest> shard : byShard) {
        read = read.plus(shard.get(i));
      }
      if (!read.equals(wholes.get(i).table().digest())) {
        differing.add(wholes.get(i).table().name());
      }
    }
    return differing;
  }
}
