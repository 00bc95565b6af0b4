package dev.deltaforge.spark.runner;

import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.task.ExecutorWait;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.spark.host.CacheSettings;
import dev.deltaforge.spark.placement.Capacity;
import dev.deltaforge.spark.spi.ClusterManager;
import dev.deltaforge.spark.worker.Reads;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.FilePosition;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.worker.leader.ClusterRunner;
import dev.deltaforge.worker.leader.Member;
import dev.deltaforge.worker.leader.ReadLocality;
import dev.deltaforge.worker.leader.WorkerSource;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.spark.SparkConf;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a store's tasks as the jobs of one Spark application, and starts another if that one dies.
 */
final class SparkRunner implements Runner {
  /** Where others could use the cores, a small store has one pair of workers. */
  private static final int FEWEST_KEPT = 2;

  private static final long SMALL_RUN_BYTES = 16L << 20;

  private final SparkConf conf;
  private final Storage storage;
  private final ExecutorWait wait;
  private final Set<String> announcedJars = ConcurrentHashMap.newKeySet();
  private final AtomicInteger kept = new AtomicInteger();
  private volatile Application application;
  private boolean closed;

  SparkRunner(String masterUrl, Store store, SparkConf settings) {
    this(masterUrl, store, settings, ExecutorWait.IN_FULL);
  }

  SparkRunner(String masterUrl, Store store, SparkConf settings, ExecutorWait wait) {
    this(Settings.forApplication(settings, masterUrl, store), store, wait);
  }

  /** Returns one whose application ends no other. */
  static SparkRunner asGuest(String masterUrl, Store store, SparkConf settings) {
    return named(
        ClusterManager::guestOf, Settings.forApplication(settings, masterUrl, store), store);
  }

  /** Returns one whose application ends only others of its kind. */
  static SparkRunner forOneRun(String masterUrl, Store store, SparkConf settings) {
    return named(
        ClusterManager::oneRunOf, Settings.forApplication(settings, masterUrl, store), store);
  }

  private static SparkRunner named(UnaryOperator<String> name, SparkConf conf, Store store) {
    return new SparkRunner(
        conf.setAppName(name.apply(conf.get("spark.app.name"))), store, ExecutorWait.IN_FULL);
  }

  private SparkRunner(SparkConf conf, Store store, ExecutorWait wait) {
    this.wait = wait;
    this.conf = conf;
    storage = store.storage();
    long storeBytes =
        SharedCluster.of(conf).isEmpty()
            ? 0
            : ClusterRunner.sizeOf(store.atHead(head -> store.state(head.number())));
    kept.set(executorsFor(storeBytes));
    application = start();
  }

  @Override
  public int shards(long inputBytes, int partitions) {
    return capacity().shards(inputBytes, partitions);
  }

  @Override
  public int cores() {
    return Math.max(1, capacity().cores());
  }

  @Override
  public long scratchBytes() {
    return application().registry().disks().room();
  }

  @Override
  public Workflow open(JobCode job, int shards) {
    return workflow(job, shards, Reads.CACHED, /* isBackground= */ false, ShardHosts.UNKNOWN);
  }

  @Override
  public Runner placedBy(ShardHosts hosts) {
    return new View(Reads.CACHED, /* isBackground= */ false, hosts);
  }

  @Override
  public Runner uncached() {
    return new View(Reads.ORIGINALS, /* isBackground= */ false, ShardHosts.UNKNOWN);
  }

  @Override
  public Runner background() {
    return new View(Reads.CACHED, /* isBackground= */ true, ShardHosts.UNKNOWN);
  }

  ExecutorWait executorWait() {
    return wait;
  }

  SparkConf conf() {
    return conf;
  }

  /** Returns the workers in its executors. */
  List<Member> members() {
    Application current = application;
    return current.spark().isStopped() ? List.of() : current.registry().workers();
  }

  void expectReplacements() {
    application.expectReplacements();
  }

  /** Has a shared cluster keep enough executors to cache such a store, and returns how many. */
  int keepFor(long storeBytes) {
    int executors = kept.accumulateAndGet(executorsFor(storeBytes), Math::max);
    application.registry().keep(executors);
    return executors;
  }

  private int executorsFor(long storeBytes) {
    // The other half of a cache is for the partner's share.
    long bytesOfEach = Math.max(1, CacheSettings.of(conf).disk().capacityBytes() / 2);
    return Settings.fixedWorkers(conf)
        .orElse(WorkerSource.toHold(storeBytes, bytesOfEach, FEWEST_KEPT));
  }

  private Capacity capacity() {
    return application().registry().capacity(Settings.fixedRunBytes(conf).orElse(SMALL_RUN_BYTES));
  }

  /** Does not start an application, since that would end the current leader's. */
  @Override
  public List<String> workers() {
    Application current = application;
    return current.spark().isStopped() ? List.of() : current.registry().present();
  }

  @Override
  public List<String> preferredWorkers() {
    return List.of();
  }

  @Override
  public synchronized void close() {
    closed = true;
    application.close();
  }

  private Workflow workflow(
      JobCode job, int shards, Reads reads, boolean isBackground, ShardHosts hosts) {
    Application current = application();
    // Every executor reads them at the start of its first task.
    List<String> jars = List.copyOf(job.jars());
    if (announcedJars.addAll(jars)) {
      storage.expectReaders(jars, current.registry().present().size());
    }
    return new SparkWorkflow(current, storage::route, job, shards, reads, isBackground, hosts);
  }

  private synchronized Application application() {
    // A new application would take the cluster from the next leader.
    if (closed || (application.spark().isStopped() && !wait.goesOn(Duration.ZERO))) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE, "This server no longer runs tasks on Spark. Ask the leader.");
    }
    if (application.spark().isStopped()) {
      application.close();
      application = start();
    }
    return application;
  }

  private Application start() {
    Application started = Application.start(conf, kept.get(), wait);
    // The thread of Spark's events cannot stop its application, nor can one with its thread locals.
    var unused =
        started
            .registry()
            .idReused()
            .thenAcceptAsync(
                id -> replace(started, id),
                work ->
                    new Thread(
                            null, work, "replace-application", 0, /* inheritThreadLocals= */ false)
                        .start());
    return started;
  }

  /**
   * Leases, relays and the record of deaths all know an executor by its id, and would take the new
   * one for the dead one. In a new application, no id has been used.
   */
  private synchronized void replace(Application confused, String id) {
    if (closed || application != confused || confused.spark().isStopped()) {
      return;
    }
    Logger log = LoggerFactory.getLogger(SparkRunner.class);
    log.warn("Spark gave a second executor the id {}, so the application starts anew.", id);
    confused.close();
    try {
      application();
    } catch (DeltaForgeException e) {
      log.warn("The next run will try again. {}", e.getMessage());
    }
  }

  /** Shares the application, and leaves it running when it is closed. */
  private final class View implements Runner {
    private final Reads reads;
    private final boolean isBackground;
    private final ShardHosts hosts;

    View(Reads reads, boolean isBackground, ShardHosts hosts) {
      this.hosts = hosts;
      this.reads = reads;
      this.isBackground = isBackground;
    }

    @Override
    public Runner uncached() {
      return new View(Reads.ORIGINALS, isBackground, hosts);
    }

    @Override
    public Runner background() {
      return new View(reads, /* isBackground= */ true, hosts);
    }

    @Override
    public int[] readers(List<FilePosition> positions, int shards) {
      return ReadLocality.choose(
          positions,
          storage.holders(positions),
          IntStream.range(0, shards)
              .mapToObj(it -> hosts.of(it, shards).stream().toList())
              .toList());
    }

    @Override
    public int shards(long inputBytes, int partitions) {
      return limited(SparkRunner.this.shards(inputBytes, partitions), partitions);
    }

    @Override
    public int cores() {
      return SparkRunner.this.cores();
    }

    @Override
    public long scratchBytes() {
      return SparkRunner.this.scratchBytes();
    }

    @Override
    public int shardsOnOffer(long inputBytes, int partitions) {
      return ofCoresHere(SparkRunner.this.shards(inputBytes, partitions), partitions);
    }

    @Override
    public Workflow open(JobCode job, int shards) {
      return workflow(job, shards, reads, isBackground, hosts);
    }

    @Override
    public void close() {}

    private int limited(int shards, int partitions) {
      if (isBackground) {
        application().pool().ifPresent(pool -> pool.borrowForBackground(shards));
      }
      return ofCoresHere(shards, partitions);
    }

    private int ofCoresHere(int shards, int partitions) {
      return isBackground
          ? Math.min(
              shards, Capacity.backgroundShards(application().registry().cores(), partitions))
          : shards;
    }
  }
}
