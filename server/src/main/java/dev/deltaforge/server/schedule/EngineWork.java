package dev.deltaforge.server.schedule;

import static dev.deltaforge.store.json.Json.WIRE;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.engine.Engine;
import dev.deltaforge.engine.Rebuilds;
import dev.deltaforge.engine.export.Exporter;
import dev.deltaforge.engine.ingest.Ingest;
import dev.deltaforge.engine.ingest.Submission;
import dev.deltaforge.engine.job.Deployments;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.quarantine.PoisonPolicy;
import dev.deltaforge.engine.report.Mode;
import dev.deltaforge.engine.report.Progress;
import dev.deltaforge.engine.report.RunReport;
import dev.deltaforge.engine.reuse.Drift;
import dev.deltaforge.engine.task.Cancellations;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.server.election.Order;
import dev.deltaforge.server.metrics.Metrics;
import dev.deltaforge.store.Retention;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import dev.deltaforge.store.io.Watch;
import dev.deltaforge.store.model.Version;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;

/** A leader's work, done by the engine on a runner that is held for the whole term. */
public final class EngineWork implements Work {
  private record Connection(Runner runner, Engine engine, Engine background, Rebuilds rebuilds) {}

  private final Store store;
  private final Supplier<JobCode> job;
  private final Deployments deployments;
  private final Supplier<Runner> runners;
  private final Retention retention;
  private final PoisonPolicy poison;
  private final Logbook logbook;
  private final Bell publications;
  private final Cancellations cancellations;
  private volatile Connection connection;
  private volatile boolean closed;

  /** An input version that is known to be published. */
  private final AtomicLong published = new AtomicLong();

  public EngineWork(
      Store store,
      Supplier<JobCode> job,
      Supplier<Runner> runners,
      Retention retention,
      PoisonPolicy poison,
      Metrics metrics,
      Bell publications) {
    this.store = store;
    this.job = job;
    deployments = new Deployments(store);
    this.runners = runners;
    this.retention = retention;
    this.poison = poison;
    this.publications = publications;
    cancellations = new Cancellations(store.storage());
    logbook = new Logbook(store, metrics);
  }

  @Override
  public Optional<Instant> connect() {
    logbook.warn(Drift.warnings(store));
    connected();
    Version head = store.head();
    published.accumulateAndGet(head.inputVersion(), Math::max);
    return head.number() == 0 ? Optional.empty() : Optional.of(head.published());
  }

  @Override
  public long seemsPending() {
    return Math.max(0, store.peekAccepted() - published.get());
  }

  @Override
  public Watch watchBatches(Runnable listener) {
    return store.watchBatches(listener);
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
  public JsonNode carryOut(Order order, Progress progress) {
    return WIRE.tree(resultOf(order, progress));
  }

  @Override
  public boolean rebuild(Progress progress) {
    Instant started = Instant.now();
    Optional<RunReport> report = connected().rebuilds().buildInBackground(progress);
    report.ifPresent(it -> announce(it, started));
    return report.isPresent();
  }

  @Override
  public Optional<Duration> lastFreshness() {
    return logbook.lastFreshness();
  }

  @Override
  public List<String> warnings() {
    return logbook.warnings();
  }

  @Override
  public void merge() {
    connected().engine().prepare(publisher());
  }

  @Override
  public void clean() {
    store.clean(retention);
  }

  /** Does not wait for a connection in the making, which closes itself when it is made. */
  @Override
  public void close() {
    closed = true;
    Optional.ofNullable(connection).ifPresent(held -> held.runner().close());
  }

  private Object resultOf(Order order, Progress progress) {
    if (order instanceof Order.Run run) {
      return run(engine -> engine.run(this::publisher, run.mode(), progress));
    } else if (order instanceof Order.Repair repair) {
      return run(engine -> engine.repair(this::publisher, repair.file(), progress));
    } else if (order instanceof Order.TakeOver batch) {
      try (Ingest ingest = new Ingest(store, job, 1)) {
        Submission submission =
            new Submission(batch.id(), Optional.of(batch.input()), batch.kind());
        return ingest.submit(submission, batch.locations(), Optional.of(connected().runner()));
      }
    } else if (order instanceof Order.ListWorkers) {
      Runner runner = connected().runner();
      return Map.of("workers", runner.workers(), "homes", runner.homes());
    } else if (order instanceof Order.Verify verify) {
      Supplier<Object> check =
          () ->
              connected()
                  .background()
                  .verify(makerOf(verify.version()), verify.version(), progress);
      return cancellations.during("verify", () -> store.kept().holding(verify.version(), check));
    } else if (order instanceof Order.Cancel) {
      return Map.of("cancelled", cancellations.cancelAll());
    } else if (order instanceof Order.Export export) {
      Exporter exporter = new Exporter(store, connected().runner(), job.get());
      return store
          .kept()
          .holding(
              export.version(),
              () ->
                  exporter.export(
                      export.version(), export.tables(), export.format(), export.folder()));
    } else if (order instanceof Order.ExportInputs export) {
      Exporter exporter = new Exporter(store, connected().runner(), job.get());
      return store
          .kept()
          .holding(
              export.version(),
              () -> exporter.exportInputs(export.version(), export.inputs(), export.folder()));
    }
    return connected().engine().explain(publisher());
  }

  private JobCode publisher() {
    return deployments.publisher().orElseGet(job);
  }

  private JobCode makerOf(long version) {
    return deployments.makerOf(store.version(version)).orElseGet(job);
  }

  private synchronized Connection connected() {
    if (connection == null && !closed) {
      Runner runner = runners.get();
      Engine engine = new Engine(store, cancellations.cancellable(runner), poison);
      connection =
          new Connection(
              runner,
              engine,
              new Engine(store, cancellations.cancellable(runner.background())),
              new Rebuilds(store, engine, runner, runner.background()));
      if (closed) {
        runner.close();
      }
    }
    if (closed) {
      throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "This server no longer leads.");
    }
    return connection;
  }

  private RunReport run(Function<Engine, RunReport> run) {
    Instant started = Instant.now();
    RunReport report;
    try {
      report = cancellations.during("run", () -> run.apply(connected().engine()));
    } catch (RuntimeException e) {
      logbook.failed(started);
      throw e;
    }
    announce(report, started);
    return report;
  }

  private void announce(RunReport report, Instant started) {
    published.accumulateAndGet(report.inputVersion(), Math::max);
    logbook.warn(report.warnings());
    if (report.mode() != Mode.NONE) {
      publications.ring();
      logbook.published(report, started);
    }
  }
}
