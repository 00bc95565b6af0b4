package dev.deltaforge.server.schedule;

import static dev.deltaforge.protocol.json.Json.WIRE;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.lifecycle.check.Holds;
import dev.deltaforge.lifecycle.deploy.BundleSweep;
import dev.deltaforge.lifecycle.deploy.Deployments;
import dev.deltaforge.protocol.Hold;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Progress;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.protocol.RunStatus;
import dev.deltaforge.server.election.Activity.Failure;
import dev.deltaforge.server.election.LeaderRequest;
import dev.deltaforge.server.metrics.Metrics;
import dev.deltaforge.server.service.LocalService;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Watch;
import dev.deltaforge.store.model.Version;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/** A leader's work, done by a service that it holds for the whole term, and then closes. */
public final class EngineWork implements LeaderWork {
  private static final long FRESH_NANOS = 250_000_000;

  private final Store store;
  private final LocalService service;
  private final UnsavedRetention retention;
  private final RunRecorder recorder;
  private final Runnable onPublished;
  private final Deployments deployments;
  private byte[] seenHolds;
  private Optional<String> approval = Optional.empty();

  private volatile long lastAccepted;
  private volatile long freshUntilNanos = System.nanoTime();

  /** An input version that is known to be published. */
  private final AtomicLong published = new AtomicLong();

  public EngineWork(
      Store store,
      LocalService service,
      UnsavedRetention retention,
      Metrics metrics,
      Runnable onPublished) {
    this.store = store;
    this.service = service;
    this.retention = retention;
    this.onPublished = onPublished;
    deployments = new Deployments(store);
    recorder = new RunRecorder(store, metrics);
  }

  @Override
  public Optional<Instant> connect() {
    service.runningConnectors().supervise();
    service.runner();
    Version head = store.head();
    published.accumulateAndGet(head.inputVersion(), Math::max);
    return head.number() == 0 ? Optional.empty() : Optional.of(head.published());
  }

  /** While this server commits a burst, it knows the log, and a look would only delay the run. */
  @Override
  public long seemsPending() {
    long known = store.knownAccepted();
    if (known != lastAccepted) {
      freshUntilNanos = System.nanoTime() + FRESH_NANOS;
    }
    boolean isFresh = known > published.get() && freshUntilNanos - System.nanoTime() > 0;
    lastAccepted = isFresh ? known : store.peekAccepted();
    return Math.max(0, lastAccepted - published.get());
  }

  @Override
  public long seemsPublished() {
    return published.get();
  }

  @Override
  public Watch watchBatches(Runnable listener) {
    return store.watchBatches(listener);
  }

  @Override
  public synchronized Optional<String> approval() {
    byte[] holds = store.knownHolds().orElse(null);
    if (!Arrays.equals(holds, seenHolds)) {
      approval = new Holds(store).approvedRun(store.head(), job -> true).map(Hold::id);
      seenHolds = holds;
    }
    return approval;
  }

  @Override
  public boolean seemsToBuild() {
    return deployments.seemsToBuild();
  }

  @Override
  public Watch watchDeployment(Runnable listener) {
    return store.watchDeployment(listener);
  }

  @Override
  public JsonNode execute(LeaderRequest request, Progress progress) {
    return WIRE.tree(resultOf(request, progress));
  }

  @Override
  public boolean buildDeployment(Progress progress) {
    Instant started = Instant.now();
    Optional<RunReport> report = service.buildDeployment(progress);
    report.ifPresent(it -> announce(it, started));
    return report.isPresent();
  }

  @Override
  public Optional<Duration> lastFreshness() {
    return recorder.lastFreshness();
  }

  @Override
  public Optional<Failure> unresolvedFailure() {
    return new FailedRuns(store).unresolved();
  }

  @Override
  public void noteFailure(Failure failure) {
    new FailedRuns(store).add(store.numberAfter(store.peekHead()), failure);
  }

  @Override
  public void mendBefore(long version) {
    service.mendBefore(version);
  }

  @Override
  public void compact() {
    service.prepare();
  }

  @Override
  public void clean() {
    BundleSweep.after(store.clean(retention.options()), store);
    // There may have been no room at the start.
    retention.trySave();
  }

  @Override
  public void close() {
    service.close();
  }

  private Object resultOf(LeaderRequest request, Progress progress) {
    if (request instanceof LeaderRequest.Run run) {
      return recorded(progress, each -> service.run(run.mode(), each));
    } else if (request instanceof LeaderRequest.Repair repair) {
      return recorded(progress, each -> service.repair(repair.file(), repair.mayReturn(), each));
    } else if (request instanceof LeaderRequest.TakeOver takeOver) {
      return service.takeOver(takeOver.batch(), takeOver.call());
    } else if (request instanceof LeaderRequest.ListWorkers) {
      Runner runner = service.runner();
      return Map.of("workers", runner.workers(), "preferred_workers", runner.preferredWorkers());
    } else if (request instanceof LeaderRequest.Verify verify) {
      return service.verify(verify.version(), progress);
    } else if (request instanceof LeaderRequest.Sync sync) {
      return service.syncConnector(sync.kind(), sync.name(), sync.request(), sync.seen());
    } else if (request instanceof LeaderRequest.LastBegun) {
      return Map.of("last_begun", service.cancellations().lastBegun());
    } else if (request instanceof LeaderRequest.Cancel cancel) {
      Long last = cancel.upTo();
      return Map.of(
          "cancelled", last == null ? service.cancel() : service.cancellations().cancelUpTo(last));
    } else if (request instanceof LeaderRequest.Export export) {
      return service.export(export.version(), export.tables(), export.format(), export.folder());
    } else if (request instanceof LeaderRequest.ExportInputs export) {
      return service.exportInputs(export.version(), export.inputs(), export.folder());
    }
    return service.explain();
  }

  private RunReport recorded(Progress progress, Function<Progress, RunReport> run) {
    Announcer announcer = new Announcer(progress);
    try {
      RunReport report = run.apply(announcer);
      published.accumulateAndGet(report.inputVersion(), Math::max);
      return report;
    } catch (RuntimeException e) {
      recorder.failed(announcer.started);
      throw e;
    }
  }

  /** Announces each of a run's versions as soon as it is published. */
  private final class Announcer implements Progress {
    private final Progress progress;
    private Instant started = Instant.now();

    Announcer(Progress progress) {
      this.progress = progress;
    }

    @Override
    public void update(RunStatus status) {
      progress.update(status);
    }

    @Override
    public void published(RunReport report) {
      announce(report, started);
      started = Instant.now();
    }
  }

  private void announce(RunReport report, Instant started) {
    published.accumulateAndGet(report.inputVersion(), Math::max);
    if (report.mode() != Mode.NONE) {
      onPublished.run();
      service.runningConnectors().wake();
      recorder.published(report, started);
    }
  }
}
