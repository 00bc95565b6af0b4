package dev.deltaforge.server.service;

import static dev.deltaforge.protocol.json.Json.WIRE;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.client.ActiveWork;
import dev.deltaforge.client.Page;
import dev.deltaforge.client.Query;
import dev.deltaforge.client.Service;
import dev.deltaforge.client.Status;
import dev.deltaforge.connect.ConnectorRegistry;
import dev.deltaforge.connect.Connectors;
import dev.deltaforge.connect.deliver.Sinks;
import dev.deltaforge.connect.intake.Sources;
import dev.deltaforge.engine.Engine;
import dev.deltaforge.engine.input.SampleReport;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.report.VersionReport;
import dev.deltaforge.engine.run.NoiseReport;
import dev.deltaforge.engine.run.QuotedKeys;
import dev.deltaforge.engine.task.Cancellations;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.export.Exporter;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.formats.ingest.ParseCall;
import dev.deltaforge.formats.ingest.RefetchLists;
import dev.deltaforge.formats.json.InputChecks;
import dev.deltaforge.lifecycle.Lifecycle;
import dev.deltaforge.lifecycle.deploy.BundleSweep;
import dev.deltaforge.lifecycle.deploy.DeploymentRunner;
import dev.deltaforge.lifecycle.deploy.Deployments;
import dev.deltaforge.lifecycle.deploy.Jobs;
import dev.deltaforge.lifecycle.deploy.UndeclaredInputs;
import dev.deltaforge.lifecycle.quarantine.KeptRecords;
import dev.deltaforge.lifecycle.quarantine.PoisonPolicy;
import dev.deltaforge.lifecycle.quarantine.Quarantines;
import dev.deltaforge.lifecycle.rollback.RollbackGuard;
import dev.deltaforge.protocol.BatchList;
import dev.deltaforge.protocol.CleanUp;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.ConnectorStatus;
import dev.deltaforge.protocol.ConsumerLimit;
import dev.deltaforge.protocol.ConsumerStatus;
import dev.deltaforge.protocol.Explanation;
import dev.deltaforge.protocol.Export;
import dev.deltaforge.protocol.Format;
import dev.deltaforge.protocol.Hold;
import dev.deltaforge.protocol.JointBatch;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Progress;
import dev.deltaforge.protocol.QuarantineList;
import dev.deltaforge.protocol.QuarantineRequest;
import dev.deltaforge.protocol.RolledBack;
import dev.deltaforge.protocol.RowLog;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.protocol.Submitted;
import dev.deltaforge.protocol.Submitted.Refetch;
import dev.deltaforge.protocol.SyncRequest;
import dev.deltaforge.protocol.TableSchema;
import dev.deltaforge.protocol.Verification;
import dev.deltaforge.store.Pin;
import dev.deltaforge.store.RetentionOptions;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.metadata.Registry;
import dev.deltaforge.store.metadata.Revisions;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.store.read.RowHistory;
import dev.deltaforge.store.read.TableChanges;
import dev.deltaforge.store.read.TableReader;
import dev.deltaforge.store.read.TableReader.RowQuery;
import dev.deltaforge.store.read.TableSchemas;
import dev.deltaforge.worker.child.ChildRunner;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Does the work in this process, and is where the engine is put together. It takes a runner when
 * the first task needs one, and holds that runner and one engine until it is closed, so that each
 * run profits from the last. Thread-safe.
 */
public class LocalService implements Service {
  private record Connection(
      Runner runner, Engine engine, Engine background, DeploymentRunner deploymentRunner) {}

  private final Store store;
  private volatile Supplier<List<ParseCall.Target>> ingestProcesses = List::of;
  private volatile Optional<ParseCall.Target> childParser = Optional.empty();
  private final Supplier<JobCode> job;
  private final Supplier<Runner> runners;
  private final PoisonPolicy poison;
  private final Deployments deployments;
  private final Cancellations cancellations;
  private final Connectors connectors;
  private final AtomicReference<Connection> connection = new AtomicReference<>();
  private volatile Ingest sharedIngest;
  private volatile Ingest ownIngest;
  private volatile TableReader tables;
  private volatile boolean closed;

  /**
   * Makes a service that closes its runner, but leaves the store open.
   *
   * @param job declares the inputs; it also makes the runs, unless the store has deployments
   */
  public LocalService(
      Store store, Supplier<JobCode> job, Supplier<Runner> runners, PoisonPolicy poison) {
    this.store = store;
    this.job = job;
    this.runners = runners;
    this.poison = poison;
    deployments = new Deployments(store);
    cancellations = new Cancellations(store.storage());
    var sinks = new Sinks(store, () -> background(runner()), job);

    var sources =
        new Sources(
            store,
            job,
            this::ingestOfSources,
            this::parsingWorkers,
            LocalService::ofUpstream,
            deployments::settle);
    connectors =
        new Connectors(
            store,
            Map.of(ConnectorSpec.Kind.SINK, sinks, ConnectorSpec.Kind.SOURCE, sources),
            System::getenv);
  }

  /** Returns a service that refuses to run tasks, for a server that may not be the leader. */
  public static LocalService withoutRunner(Store store, Supplier<JobCode> job) {
    return new LocalService(store, job, LocalService::noRunner, PoisonPolicy.FAIL);
  }

  /** Parses the files on the runner, which must be able to reach them. */
  @Override
  public Submitted submit(JointBatch batch) {
    return submit(batch, 1, Optional.of(runner()));
  }

  /** As {@link #submit}, for a client, who may name only what really lies in the inbox. */
  public Submitted takeOver(JointBatch batch, String call) {
    try (Ingest ingest = ingest(1)) {
      return ingest.takeOver(batch, call, Optional.of(runner()));
    }
  }

  /**
   * Has these processes, while there are any, parse what is taken over. For the child, see {@link
   * Ingest#parseNoiseOn}.
   */
  public void parseOn(
      Supplier<List<ParseCall.Target>> processes, Optional<ParseCall.Target> child) {
    ingestProcesses = processes;
    childParser = child;
  }

  /**
   * Has sources share the memory and the caches of the server's uploads. Call it after {@link
   * #parseOn}.
   */
  public void shareIngest(Ingest ingest) {
    ingest.parseOn(ingestProcesses);
    ingest.parseNoiseOn(childParser);
    sharedIngest = ingest;
  }

  /** Parses the files on {@code runner} if there is one, and otherwise on so many threads. */
  protected final Submitted submit(JointBatch batch, int threads, Optional<Runner> runner) {
    try (Ingest ingest = Jobs.ingest(store, job, threads)) {
      return ingest.submit(batch, runner);
    }
  }

  @Override
  public Submitted quarantine(QuarantineRequest request) {
    return quarantines(request.input()).quarantine(request);
  }

  @Override
  public Submitted release(QuarantineRequest request) {
    return quarantines(request.input()).release(request);
  }

  @Override
  public Submitted releaseAll(QuarantineRequest request) {
    return quarantines(request.input()).releaseAll(request);
  }

  @Override
  public QuarantineList quarantined(Optional<String> input, int limit) {
    return input.isPresent()
        ? quarantines(input).list(input, limit)
        : new Quarantines(store, job.get())
            .listWith(deployments.publishing(input, job.get()), limit);
  }

  @Override
  public byte[] quarantinedRecord(Optional<String> input, List<String> key) {
    return quarantines(input).record(input, key);
  }

  /**
   * Runs the live job. One that is newly deployed waits for {@link #buildDeployment}. Whoever asks
   * for a full run then calls {@link #mendBefore}.
   */
  @Override
  public RunReport run(Mode mode, Progress progress) {
    return cancellations.during(
        "run",
        () -> {
          Connection now = connected();
          try {
            return erased(mode, now.engine().run(deployments.publisherOr(job), mode, progress));
          } catch (DeltaForgeException e) {
            now.deploymentRunner().noteFailedRun(e);
            throw e;
          }
        });
  }

  /** Makes a full run if the latest version still names a file that a reader found damaged. */
  public RunReport repair(String file, boolean mayReturn, Progress progress) {
    return cancellations.during(
        "run",
        () -> connected().engine().repair(deployments.publisherOr(job), file, mayReturn, progress));
  }

  /** Builds a newly deployed job beside the runs, and reports the version that it published. */
  public Optional<RunReport> buildDeployment(Progress progress) {
    return connected().deploymentRunner().buildInBackground(progress);
  }

  /** Builds a newly deployed job if there is one, and publishes all that was accepted so far. */
  protected final RunReport buildAndRun(Mode mode, Progress progress) {
    RunReport report =
        cancellations.during(
            "run", () -> erased(mode, connected().deploymentRunner().runOnce(mode, progress)));
    if (mode == Mode.FULL) {
      mendBefore(report.version());
    }
    return report;
  }

  /** Checks the tables of the older versions, and repairs them. Runs may go on meanwhile. */
  public void mendBefore(long version) {
    Engine engine = connected().background();
    cancellations.during(
        "run",
        () -> {
          engine.mendBefore(version, older -> deployments.makerOf(older).orElseGet(job));
          return null;
        });
  }

  private RunReport erased(Mode asked, RunReport report) {
    if (asked == Mode.FULL) {
      new QuotedKeys(store).eraseBefore(report.version());
    }
    return report;
  }

  /** Compacts saved state between runs, for the next run to commit. */
  public void prepare() {
    connected().engine().prepare(publisher());
  }

  @Override
  public Status status() {
    store.succession().requireCurrent();
    // In this order, the head can never be ahead of what was accepted.
    Version head = store.head();
    long accepted = store.accepted();
    JsonNode deployment = deployments.underWay().map(WIRE::tree).orElse(null);
    Registry registry = store.consumers().registry();
    return new Status(
        head.number(),
        head.id(),
        head.inputVersion(),
        accepted,
        null,
        deployment,
        head.report().get(SampleReport.FIELD),
        head.report().get(NoiseReport.FIELD),
        new ConnectorRegistry(store).statusOf(registry),
        store.consumers().statusOf(registry),
        deployments.holds(head));
  }

  @Override
  public ActiveWork activeWork() {
    return ActiveWork.NOTHING;
  }

  @Override
  public JsonNode version(long number) {
    return WIRE.tree(VersionReport.of(store, store.version(number)));
  }

  @Override
  public JsonNode history(int limit) {
    return WIRE.tree(
        Map.of(
            "versions",
            store.kept().history(limit).stream().map(it -> VersionReport.of(store, it)).toList()));
  }

  @Override
  public Page rows(Query query) {
    if (query.version() == null) {
      store.succession().requireCurrent();
    }
    OptionalLong version =
        query.version() == null ? OptionalLong.empty() : OptionalLong.of(query.version());
    Optional<String> after = Optional.ofNullable(query.after());
    var asked = new RowQuery(query.table(), query.key(), version, after, query.limit());
    return WIRE.read(tables().rows(asked).json(), Page.class);
  }

  @Override
  public String changes(
      String table, List<String> key, long from, String fromId, long to, OutputStream out)
      throws IOException {
    TableChanges changes = tables().changes(table, from, fromId, to);
    changes.writeTo(out, key);
    return changes.target().id();
  }

  @Override
  public void candidateChanges(String table, List<String> key, OutputStream out)
      throws IOException {
    tables().changesTo(deployments.candidate(), table).writeTo(out, key);
  }

  @Override
  public RowLog log(String table, List<String> key, long before, int limit) {
    store.succession().requireCurrent();
    return new RowHistory(store, tables()).of(table, key, before, limit, () -> {});
  }

  @Override
  public Page inputRecord(Query query) {
    JobCode newest = job.get();
    Function<Version, Page> read =
        version -> {
          JobCode declaring = deployments.declaring(query.table(), newest, version);
          Input<?> input = declaring.input(Optional.of(query.table()));
          var records = new KeptRecords(store, store.state(version.number()), declaring, input);
          Optional<byte[]> json =
              store.kept().reading(version.number(), () -> records.current(query.key()));
          List<JsonNode> rows = json.stream().map(it -> WIRE.read(it, JsonNode.class)).toList();
          return new Page(version.number(), version.id(), version.inputVersion(), rows, null);
        };
    return query.version() == null
        ? store.atHead(
            head -> {
              store.succession().requireCurrent();
              return read.apply(head);
            })
        : read.apply(store.version(query.version()));
  }

  @Override
  public String upserts(
      String table, List<String> fields, long from, String fromId, long to, OutputStream out)
      throws IOException {
    TableChanges changes = tables().changes(table, from, fromId, to);
    changes.writeUpsertsTo(out, fields);
    return changes.target().id();
  }

  @Override
  public TableSchema schema(String table, long version) {
    return TableSchemas.of(store.version(version), table);
  }

  @Override
  public Export export(long version, List<String> names, Format format, String out) {
    Exporter exporter = exporter(out);
    return whilePinned(version, () -> exporter.export(version, names, format, out));
  }

  @Override
  public Export exportInputs(long version, List<String> inputs, String out) {
    Exporter exporter = exporter(out);
    JobCode newest = job.get();
    return whilePinned(
        version,
        () ->
            exporter.exportInputs(
                version,
                inputs,
                name -> deployments.declaring(name, newest, store.version(version)),
                out));
  }

  @Override
  public BatchList batches(long before, int limit) {
    return store.listBatches(before, limit);
  }

  @Override
  public Refetch refetch(String batchId, int page) {
    if (store.acceptedAs(batchId).isEmpty()) {
      throw new DeltaForgeException(
          ErrorCode.NOT_FOUND, "No batch has the id '%s'.".formatted(batchId));
    }
    return new RefetchLists(store.storage(), batchId).page(page);
  }

  @Override
  public RolledBack rollBack(String id, long toVersion, boolean confirmed) {
    return store.rollBack(
        id,
        toVersion,
        confirmed,
        () -> RollbackGuard.checkBodies(store, toVersion, this::keyOf),
        () -> RollbackGuard.check(store, toVersion, this::keyOf));
  }

  @Override
  public Hold approve(String hold) {
    return deployments.approve(hold);
  }

  @Override
  public Verification verify(long version, Progress progress) {
    Supplier<Verification> check =
        () -> {
          JobCode maker = deployments.makerOf(store.version(version)).orElseGet(job);
          return connected().background().verify(maker, version, progress);
        };
    return cancellations.during("verify", () -> whilePinned(version, check));
  }

  /** Stops only what this service has under way. */
  @Override
  public List<String> cancel() {
    return cancellations.cancelAll();
  }

  /** Returns the runs and verifications that this service has under way. */
  public Cancellations cancellations() {
    return cancellations;
  }

  @Override
  public JsonNode deployments() {
    return WIRE.tree(Map.of("deployments", deployments.list()));
  }

  @Override
  public boolean cancelDeployment() {
    return cancelDeployment(Long.MAX_VALUE);
  }

  /** As {@link #cancelDeployment()}, but it leaves a deployment with a higher number alone. */
  public boolean cancelDeployment(long upTo) {
    boolean cancelled = deployments.cancel(upTo);
    if (Deployments.numberIfBuilding(deployments.underWay()) == null) {
      // A build that was killed cannot end its own lease.
      store.giveUpBranches();
    }
    return cancelled;
  }

  @Override
  public Explanation explain() {
    return connected().engine().explain(jobOfNextRun());
  }

  @Override
  public void pin(long version, Duration lease) {
    // Never closed: it is to outlast this process.
    Pin unused = store.kept().pin(version, lease);
  }

  @Override
  public CleanUp clean(OptionalInt keepVersions, Optional<Duration> age) {
    return BundleSweep.after(store.clean(new RetentionOptions(keepVersions, age)), store);
  }

  @Override
  public ConnectorStatus addConnector(ConnectorSpec spec, ConsumerLimit limit) {
    return addConnector(spec, limit, Revisions.ALL_SEEN);
  }

  /** As the other {@code addConnector}, for a request that names the revision which it has seen. */
  public ConnectorStatus addConnector(ConnectorSpec spec, ConsumerLimit limit, long seen) {
    return connectors.add(spec, limit, seen);
  }

  @Override
  public List<ConnectorStatus> connectors(ConnectorSpec.Kind kind) {
    return new ConnectorRegistry(store)
        .statusOf(store.consumers().registry()).stream()
            .filter(it -> it.spec().kind() == kind)
            .toList();
  }

  @Override
  public boolean removeConnector(ConnectorSpec.Kind kind, String name) {
    return removeConnector(kind, name, Revisions.ALL_SEEN);
  }

  /**
   * As the other {@code removeConnector}, for a request that names the revision which it has seen.
   */
  public boolean removeConnector(ConnectorSpec.Kind kind, String name, long seen) {
    return new ConnectorRegistry(store).remove(kind, name, seen);
  }

  @Override
  public ConnectorStatus syncConnector(ConnectorSpec.Kind kind, String name, SyncRequest request) {
    return syncConnector(kind, name, request, Revisions.ALL_SEEN);
  }

  /**
   * As the other {@code syncConnector}, for a request that names the revision which it has seen.
   */
  public ConnectorStatus syncConnector(
      ConnectorSpec.Kind kind, String name, SyncRequest request, long seen) {
    store.succession().requireCurrent();
    return connectors.sync(kind, name, request, seen);
  }

  /** Returns the newest revision of the consumers and connectors. */
  public long revision() {
    return store.consumers().registry().revisions().newest();
  }

  @Override
  public List<ConsumerStatus> consumers() {
    return store.consumers().statusOf(store.consumers().registry());
  }

  @Override
  public ConsumerStatus saveConsumer(
      String name, long version, String versionId, ConsumerLimit limit) {
    return store.consumers().save(name, version, versionId, limit, Revisions.ALL_SEEN);
  }

  @Override
  public boolean removeConsumer(String name) {
    return store.consumers().remove(name);
  }

  /** Returns what runs the connectors in this process, for a leader to keep them going. */
  public final Connectors runningConnectors() {
    return connectors;
  }

  /** Returns the runner, and takes one first if there is none yet. */
  public final Runner runner() {
    return connected().runner();
  }

  /** Does not wait for a connection in the making, which closes itself when it is made. */
  @Override
  public void close() {
    closed = true;
    connectors.close();
    disconnect();
    Optional.ofNullable(tables).ifPresent(TableReader::close);
    Optional.ofNullable(ownIngest).ifPresent(Ingest::close);
  }

  /** Gives the runner back, which ends whatever is running on it. */
  protected final void disconnect() {
    Connection held = connection.getAndSet(null);
    if (held != null) {
      held.deploymentRunner().stop();
      held.runner().close();
      held.engine().dropLongRound();
    }
  }

  /** Pins a version for a long read, since runs and clean-ups go on meanwhile. */
  protected <T> T whilePinned(long version, Supplier<T> read) {
    return store.kept().whilePinned(version, read);
  }

  /** Returns the job that {@link #run} would use, which {@link #explain} describes. */
  protected JobCode jobOfNextRun() {
    return publisher();
  }

  /** Returns where to verify and to build deployments, so that runs are not held up. */
  protected Runner background(Runner runner) {
    return runner.background();
  }

  protected boolean makesManyRuns() {
    return true;
  }

  /** Returns what writes an export to the folder {@code out}. */
  protected Exporter exporter(String out) {
    return plainExporter().keepingNewer();
  }

  /** Returns an exporter that also replaces an export of a later version. */
  protected final Exporter plainExporter() {
    return new Exporter(store, runner(), job.get());
  }

  private synchronized Connection connected() {
    Connection held = connection.get();
    if (held == null && !closed) {
      Runner runner = runners.get();
      // A cancellation reaches only the workflows of a thread that is in a run or a verification.
      Runner foreground = cancellations.cancellable(runner);
      Runner background = cancellations.cancellable(background(runner));
      Engine engine = Lifecycle.engine(store, foreground, poison);
      if (makesManyRuns()) {
        engine.compactBesideRuns();
      }
      held =
          new Connection(
              runner,
              engine,
              Lifecycle.engine(store, background),
              new DeploymentRunner(store, engine, foreground, background, store::hasLivingBranch));
      connection.set(held);
      if (closed) {
        disconnect();
      }
    }
    if (closed) {
      throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "This server no longer leads.");
    }
    return held;
  }

  private Ingest ingestOfSources() {
    return sharedIngest != null ? sharedIngest : ownIngest();
  }

  private synchronized Ingest ownIngest() {
    if (ownIngest == null) {
      ownIngest = ingest(Runtime.getRuntime().availableProcessors());
    }
    return ownIngest;
  }

  private Ingest ingest(int threads) {
    Ingest ingest = Jobs.ingest(store, job, threads);
    ingest.parseOn(ingestProcesses);
    ingest.parseNoiseOn(childParser);
    return ingest;
  }

  /**
   * On one machine, tasks would give a large file one thread. That is the price of running a job's
   * checks in a process that can be ended.
   */
  private Optional<Runner> parsingWorkers() {
    boolean isAlone =
        runner() instanceof ThreadRunner
            || (runner() instanceof ChildRunner
                && job.get().graph().inputs().stream().noneMatch(InputChecks::existFor));
    return isAlone && ingestProcesses.get().isEmpty()
        ? Optional.empty()
        : Optional.of(background(runner()));
  }

  /** Opens the store whose table a source follows. */
  private static Service ofUpstream(String location) {
    Store upstream = Store.open(Storage.at(location));
    return new LocalService(
        upstream, () -> Jobs.accepting(upstream), LocalService::noRunner, PoisonPolicy.FAIL) {
      /**
       * A write would shut out the release that still serves that store. Until it is upgraded, the
       * consumer stays behind, where it keeps all later changes too, and this returns null.
       */
      @Override
      public ConsumerStatus saveConsumer(
          String name, long version, String versionId, ConsumerLimit limit) {
        if (!upstream.hasEarlierFormat()) {
          return super.saveConsumer(name, version, versionId, limit);
        } else if (!upstream.kept().has(version, versionId)) {
          throw new DeltaForgeException(
              ErrorCode.EXPIRED, "The upstream store no longer has version %d.".formatted(version));
        }
        return null;
      }

      @Override
      public void close() {
        try (upstream) {
          super.close();
        }
      }
    };
  }

  private static Runner noRunner() {
    throw new IllegalStateException("Only the leader runs tasks.");
  }

  private JobCode publisher() {
    return deployments.publisher().orElseGet(job);
  }

  private Quarantines quarantines(Optional<String> input) {
    return new Quarantines(store, deployments.publishing(input, job.get()));
  }

  private synchronized TableReader tables() {
    if (tables == null) {
      tables = new TableReader(store);
    }
    return tables;
  }

  private Shape keyOf(String input) {
    return UndeclaredInputs.recordedKey(store, input)
        .orElseGet(() -> job.get().input(Optional.of(input)).keyShape());
  }
}
