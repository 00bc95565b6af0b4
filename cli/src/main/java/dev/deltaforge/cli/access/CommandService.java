package dev.deltaforge.cli.access;

import static dev.deltaforge.protocol.json.Json.WIRE;

import dev.deltaforge.client.Status;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.engine.task.CancelRequests;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.RunnerProvider;
import dev.deltaforge.engine.watch.TaskSupervisor;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.Usage;
import dev.deltaforge.formats.export.Exporter;
import dev.deltaforge.lifecycle.deploy.BundleSweep;
import dev.deltaforge.lifecycle.deploy.DeploymentReport;
import dev.deltaforge.lifecycle.deploy.Deployments;
import dev.deltaforge.lifecycle.deploy.Jobs;
import dev.deltaforge.lifecycle.quarantine.PoisonPolicy;
import dev.deltaforge.protocol.BatchFiles;
import dev.deltaforge.protocol.JointBatch;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Progress;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.protocol.Submitted;
import dev.deltaforge.server.schedule.FailedRuns;
import dev.deltaforge.server.service.LocalService;
import dev.deltaforge.store.RetentionOptions;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.worker.child.ChildRunner;
import dev.deltaforge.worker.child.ChildWorker;
import dev.deltaforge.zset.BlockCache;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The service of a command that opens a store itself. It differs from a server's because the
 * process does one thing and ends: nothing goes on in the background, and what other processes must
 * learn goes through the store.
 */
public final class CommandService extends LocalService {
  private static final Logger LOG = LoggerFactory.getLogger(CommandService.class);
  private static final int THREADS = Runtime.getRuntime().availableProcessors();

  private final Store store;
  private final boolean hasCluster;

  /** Only a command that runs takes the cluster from another, which may be frozen. */
  private final AtomicBoolean publishes;

  /**
   * Makes a run without a cluster, so that a record which ends its process can be named. May be
   * null.
   */
  private final ChildWorker child;

  /**
   * Opens a store. Tasks run on the Spark cluster if one is given, and otherwise on this machine.
   *
   * @param startsChild whether a run without a cluster gets a process of its own
   */
  public CommandService(
      String location,
      Optional<String> sparkUrl,
      Optional<Duration> recordBudget,
      PoisonPolicy poison,
      boolean startsChild) {
    this(Store.open(Storage.at(location)), sparkUrl, recordBudget, poison, startsChild);
  }

  private CommandService(
      Store store,
      Optional<String> sparkUrl,
      Optional<Duration> recordBudget,
      PoisonPolicy poison,
      boolean startsChild) {
    // A command makes one run, so there is no later one to keep lookups warm for.
    this(
        store,
        sparkUrl,
        recordBudget,
        poison,
        new AtomicBoolean(),
        startsChild && sparkUrl.isEmpty() ? WorkerMain.of(store, THREADS, 0) : null);
  }

  private CommandService(
      Store store,
      Optional<String> sparkUrl,
      Optional<Duration> recordBudget,
      PoisonPolicy poison,
      AtomicBoolean publishes,
      ChildWorker child) {
    super(
        store,
        () -> Jobs.accepting(store),
        () -> runner(store, sparkUrl, recordBudget, publishes.get(), child),
        poison);
    this.publishes = publishes;
    this.child = child;
    this.store = store;
    hasCluster = sparkUrl.isPresent();
  }

  @Override
  public Submitted submit(JointBatch batch) {
    boolean reachable = hasCluster && batch.locations().stream().allMatch(BatchFiles::isUrl);
    return submit(batch, THREADS, reachable ? Optional.of(runner()) : Optional.empty());
  }

  /** Also builds a newly deployed job, which servers do beside their runs. */
  @Override
  public RunReport run(Mode mode, Progress progress) {
    publishes.set(true);
    if (child != null) {
      child.start();
    }
    Jobs.followUpgrade(store);
    try {
      return buildAndRun(mode, progress);
    } catch (DeltaForgeException failure) {
      if (failure.code() != ErrorCode.CANCELLED && !isOfDeployment(failure)) {
        LastFailure.record(store, failure);
      }
      throw failure;
    } finally {
      disconnect();
    }
  }

  /** Returns whether a version has records of an input in quarantine. */
  public boolean hasQuarantined(long version, String input) {
    return store.state(version).digest(SetNames.quarantined(input)).rows() > 0;
  }

  /** Cleans up after a run. Never fails. */
  public void cleanAfterRun(RetentionOptions retention) {
    try {
      LastFailure.forget(store);
      BundleSweep.after(store.clean(retention), store);
    } catch (DeltaForgeException e) {
      LOG.warn("Clean-up failed, and will be tried again after the next run. {}", e.getMessage());
    }
  }

  @Override
  public Status status() {
    Status status = super.status();
    return LastFailure.find(store, status.version())
        .or(() -> new FailedRuns(store).unresolved().map(WIRE::tree))
        .map(status::withFailure)
        .orElse(status);
  }

  /** Stops the work of other processes, since this one has none. */
  @Override
  public List<String> cancel() {
    return CancelRequests.cancelAll(store.storage());
  }

  @Override
  public void close() {
    try (store;
        child) {
      super.close();
    }
  }

  /** Writes nothing to a store at rest, and works for a user who may only read the store. */
  @Override
  protected <T> T whilePinned(long version, Supplier<T> read) {
    return LatePin.during(store, version, read);
  }

  @Override
  protected JobCode jobOfNextRun() {
    return Jobs.current(store);
  }

  @Override
  protected boolean makesManyRuns() {
    return false;
  }

  @Override
  protected Runner background(Runner runner) {
    return runner;
  }

  @Override
  protected Exporter exporter(String out) {
    Usage.require(
        !hasCluster || out.contains("://"),
        "A cluster cannot write to a local folder. Export to hdfs://… or s3://…, or leave out --spark.");
    return plainExporter();
  }

  /** A build's failure is recorded with its deployment, and must go when that is replaced. */
  private boolean isOfDeployment(DeltaForgeException failure) {
    try {
      return new Deployments(store)
          .underWay()
          .map(DeploymentReport::failure)
          .filter(it -> it.message().equals(failure.getMessage()))
          .isPresent();
    } catch (DeltaForgeException e) {
      LOG.debug("The deployments cannot be read.", e);
      return false;
    }
  }

  /** Has tasks spill to this folder. Returns false if they run on a cluster. */
  public boolean useScratch(Path folder) {
    if (!hasCluster && runner() instanceof ThreadRunner threads) {
      threads.useScratch(folder);
      return true;
    }
    return false;
  }

  private static Runner runner(
      Store store,
      Optional<String> sparkUrl,
      Optional<Duration> recordBudget,
      boolean publishes,
      ChildWorker child) {
    if (sparkUrl.isPresent()) {
      return publishes
          ? RunnerProvider.find().connectForOneRun(sparkUrl.get(), store, recordBudget)
          : RunnerProvider.find().connectAsGuest(sparkUrl.get(), store, recordBudget);
    }
    Duration budget = recordBudget.orElse(TaskSupervisor.DEFAULT_RECORD_BUDGET);
    return publishes && child != null
        ? new ChildRunner(child, store.storage(), budget)
        : ThreadRunner.of(store, THREADS, BlockCache.NONE).withRecordBudget(budget);
  }
}
