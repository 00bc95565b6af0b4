package dev.deltaforge.worker.leader;

import dev.deltaforge.engine.cost.CostModel;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.JobName;
import dev.deltaforge.engine.task.ExecutorWait;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.SmallRuns;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.FilePosition;
import dev.deltaforge.store.model.State;
import dev.deltaforge.worker.link.Address;
import dev.deltaforge.worker.task.Messages;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs work on pairs of workers, and offers another runner, such as Spark's, for {@linkplain #large
 * large} work. Its own work goes there too while it has no pairs, or after a {@link Handover}.
 */
public final class ClusterRunner implements Runner {
  /** A core of Spark's takes so many times as long as one of the pairs, with its cold cache. */
  private static final double COLD_SLOWDOWN = 1.5;

  /** What a core of the pairs could have done while a run starts again on running executors. */
  private static final long BYTES_TO_RESTART = 16L << 20;

  /** The same if executors must first start, and compile their code: half a minute of work. */
  private static final long BYTES_TO_START_SPARK = 256L << 20;

  /** A leader that has been replaced loses its workers too, and learns why within this time. */
  private static final Duration TO_LEARN_OF_A_RIVAL = Duration.ofSeconds(2);

  private final WorkerPool pool;
  private final Handover handover;
  private final Placement placement;
  private final FileLists fileLists;
  private final Store store;
  private final SmallRuns settings;
  private final Runner large;
  private final Set<WorkerWorkflow> workflows = Collections.newSetFromMap(new WeakHashMap<>());
  private volatile boolean knowsAState;
  private boolean isClosed;

  /** Takes over the pool and the runner for large work. */
  public ClusterRunner(
      WorkerSource source,
      WorkerPool pool,
      Store store,
      SmallRuns settings,
      Runner large,
      ExecutorWait wait) {
    this.pool = pool;
    this.store = store;
    this.settings = settings;
    this.large = large;
    fileLists = new FileLists(pool, store.partitions());
    placement = new Placement(source, pool, store, settings, fileLists::tellHeirs);
    handover = new Handover(() -> store.head().number(), () -> afterLoss(source), wait);
  }

  /**
   * Returns one that holds a runner for large work only while there is some, or while a store's
   * first build is to come. Without workers it holds one all the time, and waits for it here.
   */
  public static Runner sparing(
      WorkerSource source,
      WorkerPool pool,
      Store store,
      SmallRuns settings,
      Supplier<Runner> runners,
      ExecutorWait wait) {
    var large = new OnDemandRunner(runners);
    var runner = new ClusterRunner(source, pool, store, settings, large, wait);
    large.keepUnless(() -> runner.knowsAState && runner.smallShards() > 0);
    try {
      runner.knowsAState = store.head().number() > 0;
      if (runner.smallShards() == 0) {
        large.start();
      } else if (!runner.knowsAState) {
        large.startSoon();
      }
      return runner;
    } catch (RuntimeException | Error e) {
      runner.close();
      throw e;
    }
  }

  /** Returns the size of a store, as far as it decides how many workers that deserves. */
  public static long sizeOf(State state) {
    // Compaction does not change the size of the input. But bodies in blob files need no cache.
    long segments = state.bytes();
    return Math.max(segments / 2, Math.min(2 * segments, CostModel.inputBytesIn(state)));
  }

  @Override
  public int shards(long inputBytes, int partitions) {
    int small = smallShards();
    return small > 0 ? small : large.shards(inputBytes, partitions);
  }

  /** Spark is worth its start only if its further cores save as much time. */
  @Override
  public long mostBytes() {
    int small = smallShards();
    if (small == 0) {
      // The executors may hold pairs of their own.
      return large.mostBytes();
    } else if (settings.bytesAShard().isPresent()) {
      return (long) ((double) settings.bytesAShard().getAsLong() * small);
    }
    double savedShare = 1 - COLD_SLOWDOWN * small / cores();
    long start = placement.listsAll() ? BYTES_TO_START_SPARK : BYTES_TO_RESTART;
    return savedShare > 0 ? (long) (start * small / savedShare) : Long.MAX_VALUE;
  }

  /** Its tasks prefer the machines of the owners, whose caches keep what is written there. */
  @Override
  public Runner large() {
    Pairs pairs = placement.view().pairs();
    return pairs.shards() == 0
        ? large.large()
        : large.placedBy((shard, shards) -> Optional.of(hostOf(pairs, shard, shards)));
  }

  @Override
  public void growTo(long inputBytes) {
    placement.growTo(inputBytes);
    if (smallShards() == 0) {
      large.growTo(inputBytes);
    }
  }

  @Override
  public int cores() {
    Placement.View now = placement.view();
    return now.pairs().shards() == 0 || !placement.listsAll() ? large.cores() : now.threads();
  }

  @Override
  public long scratchBytes() {
    Placement.View now = placement.view();
    if (now.pairs().shards() == 0 || !placement.listsAll()) {
      return large.scratchBytes();
    }
    return now.listed().isEmpty()
        ? Long.MAX_VALUE
        : now.listed().stream().mapToLong(Member::scratchBytes).sum();
  }

  /**
   * Only the pairs' disks take blocks, and a piece lies with its maker, its relay and its reader.
   */
  @Override
  public double scratchShare() {
    Pairs pairs = placement.view().pairs();
    if (pairs.shards() == 0) {
      return large.scratchShare();
    }
    long workers = pairs.owners().stream().distinct().count();
    long copies = Math.min(workers, workers > settings.gridAbove() ? 3 : 2);
    return Math.min(1, (double) pairs.shards() / cores()) / copies;
  }

  @Override
  public int[] readers(List<FilePosition> positions, int shards) {
    Pairs pairs = placement.view().pairs();
    if (pairs.shards() == 0) {
      return large.readers(positions, shards);
    }
    return ReadLocality.choose(
        positions,
        store.holders().of(positions),
        IntStream.range(0, shards).mapToObj(it -> List.of(hostOf(pairs, it, shards))).toList());
  }

  @Override
  public Runner uncached() {
    return large().uncached();
  }

  @Override
  public Runner background() {
    return large().background();
  }

  /** The workers have threads apart for work without a shuffle. */
  @Override
  public Runner backgroundInPlace() {
    return smallShards() > 0 ? this : large.backgroundInPlace();
  }

  @Override
  public Runner placedBy(ShardHosts hosts) {
    return large.placedBy(hosts);
  }

  @Override
  public void expect(State state) {
    placement.growTo(sizeOf(state));
    if (placement.view().pairs().shards() == 0) {
      large.expect(state);
    } else if (state.bytes() > 0) {
      knowsAState = true;
      fileLists.tellAll(state, placement.settle().pairs());
    }
  }

  @Override
  public Workflow open(JobCode job, int shards) {
    Placement.View now = placement.settle();
    if (now.pairs().shards() == 0) {
      return large.open(job, shards);
    }
    JobName name = JobName.of(job);
    Optional<String> reason = handover.reasonFor(name.key());
    if (reason.isPresent()) {
      return openInstead(job, shards, reason.get());
    }
    var work =
        new Messages.Work(
            name,
            true,
            false,
            /* isResident= */ true,
            settings.recordBudget(),
            settings.faults(),
            store.storage().route());
    Crew crew = pool.crewOf(now.pairs(), placement::listed, shards, settings.gridAbove());
    var workflow =
        new WorkerWorkflow(
            crew, work, shards, Integer.MAX_VALUE, failure -> handover.after(name.key(), failure));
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
    Placement.View now = placement.view();
    if (now.pairs().shards() == 0 || !placement.listsAll()) {
      return large.workers();
    }
    Stream<Address> spares =
        now.listed().stream().map(Member::address).filter(it -> !now.pairs().owners().contains(it));
    return Stream.concat(preferredWorkers().stream(), spares.map(Address::toString)).toList();
  }

  @Override
  public List<String> preferredWorkers() {
    Pairs pairs = placement.view().pairs();
    return pairs.shards() == 0
        ? large.preferredWorkers()
        : pairs.owners().stream()
            .distinct()
            .filter(owner -> pool.to(owner).answers())
            .map(Address::toString)
            .toList();
  }

  @Override
  public void close() {
    stopAll();
    placement.close();
    pool.close();
    large.close();
  }

  private Workflow openInstead(JobCode job, int shards, String reason) {
    try {
      return large().open(job, shards);
    } catch (DeltaForgeException e) {
      handover.takeBack();
      throw new DeltaForgeException(
          e.code(),
          "%s Spark was to take this run from the workers. %s".formatted(e.getMessage(), reason),
          e);
    }
  }

  private void afterLoss(WorkerSource source) {
    source.expectReplacements();
    if (source.outlivesLeaders()) {
      // A new application would end that of the next leader.
      LockSupport.parkNanos(TO_LEARN_OF_A_RIVAL.toNanos());
    }
  }

  private void stopAll() {
    var reason = new DeltaForgeException(ErrorCode.UNAVAILABLE, "This server no longer leads.");
    synchronized (workflows) {
      isClosed = true;
      workflows.forEach(workflow -> workflow.stop(reason));
    }
  }

  private static String hostOf(Pairs pairs, int shard, int shards) {
    return pairs.owners().get(pairs.shardAt(shard, shards)).host();
  }

  private int smallShards() {
    return placement.view().pairs().shards();
  }
}
