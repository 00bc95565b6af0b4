package dev.deltaforge.worker.leader;

import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.JobName;
import dev.deltaforge.engine.shuffle.Shards;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.FilePosition;
import dev.deltaforge.store.model.State;
import dev.deltaforge.worker.leader.WorkerPool.Member;
import dev.deltaforge.worker.task.FileList;
import dev.deltaforge.worker.task.FileToCache;
import dev.deltaforge.worker.task.Messages;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Runs small work on resident workers, and large work on another runner, such as Spark's. The
 * number of shards tells which is which: large work always gets more than the workers have.
 */
public final class ClusterRunner implements Runner {
  /** Pieces travel whole, and a lost worker may start the run again. */
  private static final long MOST_BYTES_A_SHARD = 16 << 20;

  private final WorkerPool pool;
  private final Store store;
  private final Duration recordBudget;
  private final OnDemandRunner large;
  private final Set<WorkerWorkflow> workflows = Collections.newSetFromMap(new WeakHashMap<>());
  private boolean isClosed;

  /** Takes over the pool. It holds a runner for large work only while there is some. */
  public ClusterRunner(
      WorkerPool pool, Store store, Duration recordBudget, Supplier<Runner> large) {
    this.pool = pool;
    this.store = store;
    this.recordBudget = recordBudget;
    this.large = new OnDemandRunner(large, () -> !pool.members().isEmpty());
  }

  @Override
  public int shards(long inputBytes, int partitions) {
    int small = smallShards();
    return small > 0 && inputBytes <= small * MOST_BYTES_A_SHARD
        ? small
        : wide(large.shards(inputBytes, partitions), partitions);
  }

  @Override
  public int roamingShards(long inputBytes, int partitions) {
    return wide(large.roamingShards(inputBytes, partitions), partitions);
  }

  @Override
  public int shardsOnPreferredWorkers(long inputBytes, int partitions) {
    int small = smallShards();
    return small > 0 ? small : large.shardsOnPreferredWorkers(inputBytes, partitions);
  }

  @Override
  public int shardsOnOffer(long inputBytes, int partitions) {
    int small = smallShards();
    if (small == 0) {
      return large.shardsOnOffer(inputBytes, partitions);
    }
    return inputBytes <= small * MOST_BYTES_A_SHARD ? small : wide(cores(), partitions);
  }

  @Override
  public int cores() {
    List<Member> workers = pool.members();
    return workers.isEmpty() ? large.cores() : workers.stream().mapToInt(Member::threads).sum();
  }

  @Override
  public long scratchBytes() {
    List<Member> workers = pool.members();
    return workers.isEmpty()
        ? large.scratchBytes()
        : workers.stream().mapToLong(Member::scratchBytes).sum();
  }

  @Override
  public int[] readers(List<FilePosition> positions, int shards) {
    List<Member> workers = pool.members();
    if (shards > WorkerPool.shardsOn(workers, store.partitions())) {
      return large.readers(positions, shards);
    }
    return ReadLocality.choose(
        positions,
        store.storage().holders(positions),
        IntStream.range(0, shards)
            .mapToObj(it -> List.of(ownerOf(it, shards, workers).address().host()))
            .toList());
  }

  @Override
  public Runner uncached() {
    return large.uncached();
  }

  @Override
  public Runner background() {
    return large.background();
  }

  @Override
  public void expect(State state) {
    List<Member> workers = pool.members();
    int count = WorkerPool.shardsOn(workers, store.partitions());
    if (count == 0) {
      large.expect(state);
      return;
    }

    Shards shards = new Shards(count, store.partitions());
    Map<Member, FileList> lists = new HashMap<>();
    for (FileToCache file : FileToCache.of(state)) {
      for (int shard : file.shardsIn(shards)) {
        List<Member> pair = WorkerPool.preferenceOf(shard, count, workers);
        lists.computeIfAbsent(pair.get(0), any -> FileList.empty()).own().add(file);
        if (pair.size() > 1) {
          lists.computeIfAbsent(pair.get(1), any -> FileList.empty()).standby().add(file);
        }
      }
    }
    lists.forEach(
        (worker, files) -> pool.connections(List.of(worker)).forEach(it -> it.link().send(files)));
  }

  @Override
  public Workflow open(JobCode job, int shards) {
    List<Member> workers = pool.members();
    if (shards > WorkerPool.shardsOn(workers, store.partitions())) {
      return large.open(job, shards);
    }

    var work =
        new Messages.Work(JobName.of(job), true, false, recordBudget, store.storage().route());
    var workflow =
        new WorkerWorkflow(
            pool.crewOf(workers, shards), work, shards, Integer.MAX_VALUE, pool.deaths());
    synchronized (workflows) {
      workflows.add(workflow);
      if (isClosed) {
        stopAll();
      }
    }
    return workflow;
  }

  @Override
  public List<String> workers() {
    List<Member> workers = pool.members();
    return workers.isEmpty() ? large.workers() : namesOf(workers);
  }

  @Override
  public List<String> preferredWorkers() {
    List<Member> workers = pool.members();
    int count = WorkerPool.shardsOn(workers, store.partitions());
    return count == 0
        ? large.preferredWorkers()
        : namesOf(
            IntStream.range(0, count)
                .mapToObj(it -> ownerOf(it, count, workers))
                .distinct()
                .toList());
  }

  @Override
  public void close() {
    stopAll();
    pool.close();
    large.close();
  }

  private void stopAll() {
    var reason = new DeltaForgeException(ErrorCode.UNAVAILABLE, "This server no longer leads.");
    synchronized (workflows) {
      isClosed = true;
      workflows.forEach(workflow -> workflow.stop(reason));
    }
  }

  private List<String> namesOf(List<Member> workers) {
    return pool.connections(workers).stream()
        .filter(Connection::answers)
        .map(it -> it.address().toString())
        .toList();
  }

  private static Member ownerOf(int shard, int shards, List<Member> workers) {
    return WorkerPool.preferenceOf(shard, shards, workers).get(0);
  }

  private int smallShards() {
    return WorkerPool.shardsOn(pool.members(), store.partitions());
  }

  /** Twice the small number keeps each shard within one worker's range. */
  private int wide(int shards, int partitions) {
    int small = smallShards();
    return shards > small ? shards : Math.min(partitions, 2 * small);
  }
}
