package dev.deltaforge.cli.command.operate;

import dev.deltaforge.cli.access.WorkerMain;
import dev.deltaforge.cli.command.KeepOption;
import dev.deltaforge.cli.command.PoisonOptions;
import dev.deltaforge.cli.command.RecordBudgetOption;
import dev.deltaforge.cli.command.Subcommand;
import dev.deltaforge.engine.task.ExecutorWait;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.RunnerProvider;
import dev.deltaforge.engine.watch.TaskSupervisor;
import dev.deltaforge.lifecycle.deploy.Jobs;
import dev.deltaforge.server.Server;
import dev.deltaforge.server.ServerSettings;
import dev.deltaforge.server.election.Election;
import dev.deltaforge.server.election.SingleServerElection;
import dev.deltaforge.server.election.StoreElection;
import dev.deltaforge.server.http.ListenAddress;
import dev.deltaforge.server.schedule.Schedule;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.cache.DiskCache;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.worker.child.ChildRunner;
import dev.deltaforge.worker.child.ChildWorker;
import dev.deltaforge.zset.BlockCache;
import dev.deltaforge.zset.NativeCode;
import dev.deltaforge.zset.io.FileIO;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import sun.misc.Signal;

/** Serves a store until the process is told to stop. */
@Command(
    name = "serve",
    header = "Serve the HTTP API and the console, and publish versions on a schedule.",
    description = "Any number of servers may share a store. Each takes any request.",
    footer = {
      "%nEnvironment:",
      "  DELTAFORGE_READ_TOKEN, DELTAFORGE_WRITE_TOKEN, DELTAFORGE_ADMIN_TOKEN",
      "      Bearer tokens; each allows what those before it do. Required off loopback.",
      "  DELTAFORGE_TLS_PASSWORD       The keystore's password."
    })
public final class ServeCommand extends Subcommand {

  @Parameters(paramLabel = "STORE", description = "A directory, hdfs://… or s3://….")
  String location;

  @Mixin ListenOptions listen;

  /**
   * {@code now} publishes a batch seconds after it arrives. It is not the default because every run
   * has a fixed cost and uses up one of the kept versions. Choose it where freshness matters more.
   * See "One run for a burst" in journal/scale.md.
   */
  @Option(
      names = "--every",
      paramLabel = "30m|now|off",
      description = "Run on a period, on arrival, or only when asked. Default: 30m.")
  String every = "30m";

  @Mixin KeepOption keep;

  @Mixin PoisonOptions poison;

  @Mixin RecordBudgetOption recordBudget;

  @Option(names = "--spark", paramLabel = "URL", description = "Run on this Spark master.")
  Optional<String> spark;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "For batches, and for runs without Spark. Default: one for each core.")
  int threads = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--lookup-cache-mib",
      paramLabel = "N",
      description =
          "Memory, mostly outside the heap, that keeps saved state warm between runs without"
              + " Spark. 0 turns it off. Default: an eighth of the heap.")
  Optional<Integer> lookupCacheMib;

  /**
   * Off by default, because a leader then lists a folder of the store every second, which a server
   * that is alone can spare. Turn it on for two or more servers. See journal/store-election.md.
   */
  @Option(
      names = "--elect",
      description = "Elect one leader among the store's servers. Without it, this one leads.")
  boolean elects;

  /**
   * Off by default, because it lets a request write files outside the store. Set it when a table is
   * too large to export through one client, so that the cluster writes it in parallel. See
   * docs/operations/security.md.
   */
  @Option(
      names = "--export-root",
      paramLabel = "FOLDER",
      description = "Let admins have the cluster write exports under this folder.")
  Optional<String> exportRoot;

  @Override
  public Integer call() throws InterruptedException {
    require(threads >= 1, "--threads must be at least 1.");

    ListenAddress address = listen.address();
    var settings =
        new ServerSettings(
            address, Schedule.parse(every), keep.retention(), exportRoot, poison.policy());

    Optional<Duration> budget = recordBudget.budget();

    long cacheBytes = lookupCacheBytes();
    NativeCode.load();
    // The store is left open: the end of the process is a safe way to stop at any moment.
    Store store = Store.open(Storage.at(location));
    // It outlives the terms of this server, and ends with the process.
    Optional<ChildWorker> child =
        spark.isPresent()
            ? Optional.empty()
            : Optional.of(WorkerMain.of(store, threads, cacheBytes));
    child.ifPresent(ChildWorker::start);
    Election election =
        elects ? new StoreElection(store) : new SingleServerElection(store.storage());

    // Before any cache is opened, since Spark's settings may rule that out.
    var smallRuns = spark.flatMap(any -> RunnerProvider.find().smallRuns(budget));
    var backend =
        new Server.Backend(
            store,
            files(store),
            Jobs.ingest(store, threads),
            child.map(it -> it::lease),
            () -> Jobs.accepting(store),
            term -> {
              // Only as the server begins to lead, so that no other server changes the leader's
              // job.
              Jobs.followUpgrade(store);
              return runner(store, budget, child, term);
            },
            smallRuns);
    CountDownLatch stop = stopSignal();
    try (var server = new Server(backend, election, settings)) {
      report(
          Map.of("url", server.url()), () -> "Serving %s at %s".formatted(location, server.url()));

      // The server's own looks at the logs notice a store that has been replaced.
      store.identityGuard().whenStopped(stop::countDown);
      stop.await();
    } finally {
      child.ifPresent(ChildWorker::close);
    }
    store.identityGuard().checkNotStopped();
    return DONE;
  }

  /** Not a shutdown hook, which would race with those by which Spark and HDFS shut down. */
  static CountDownLatch stopSignal() {
    var stop = new CountDownLatch(1);
    List.of("TERM", "INT")
        .forEach(name -> Signal.handle(new Signal(name), any -> stop.countDown()));
    return stop;
  }

  private long lookupCacheBytes() {
    require(lookupCacheMib.orElse(0) >= 0, "--lookup-cache-mib must be at least 0.");
    require(
        lookupCacheMib.isEmpty() || spark.isEmpty(),
        "With --spark, set spark.deltaforge.lookupCache.size instead of --lookup-cache-mib.");
    return lookupCacheMib.map(mib -> (long) mib << 20).orElseGet(BlockCache::defaultBudgetBytes);
  }

  private FileIO files(Store store) {
    return spark.isPresent() && location.contains("://")
        ? RunnerProvider.find().cached(store)
        : DiskCache.fromEnvironment().wrap(store.storage(), store.id());
  }

  private Runner runner(
      Store store, Optional<Duration> budget, Optional<ChildWorker> child, ExecutorWait wait) {
    return spark.isPresent()
        ? RunnerProvider.find().connect(spark.get(), store, budget, wait)
        : new ChildRunner(
            child.orElseThrow(),
            store.storage(),
            budget.orElse(TaskSupervisor.DEFAULT_RECORD_BUDGET));
  }
}
