package dev.deltaforge.server.schedule;

import static dev.deltaforge.store.json.Json.WIRE;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.engine.Engine;
import dev.deltaforge.engine.export.Exporter;
import dev.deltaforge.engine.ingest.Ingest;
import dev.deltaforge.engine.ingest.Submission;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.quarantine.PoisonPolicy;
import dev.deltaforge.engine.report.Mode;
import dev.deltaforge.engine.report.Progress;
import dev.deltaforge.engine.report.RunReport;
import dev.deltaforge.engine.task.Cancellations;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.server.election.Order;
import dev.deltaforge.server.metrics.Metrics;
import dev.deltaforge.store.Retention;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import dev.deltaforge.store.model.Version;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/** A leader's work, done by the engine on a runner that is held for the whole term. */
public final class EngineWork implements Work {
  private record Connection(Runner runner, Engine engine) {}

  private final Store store;
  private final Supplier<JobCode> job;
  private final Supplier<Runner> runners;
  private final Retention retention;
  private final PoisonPolicy poison;
  private final Logbook logbook;
  private final Bell publications;
  private final Cancellations cancellations;
  private volatile Connection connection;
  private volatile boolean closed;

  /** An input version that is known to be published. */
  private volatile long published;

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
    this.runners = runners;
    this.retention = retention;
    this.poison = poison;
    this.publications = publications;
    cancellations = new Cancellations(store.storage());
    logbook = new Logbook(store, metrics);
  }

  @Override
  public Optional<Instant> connect() {
    connected();
    Version head = store.head();
    published = head.inputVersion();
    return head.number() == 0 ? Optional.empty() : Optional.of(head.published());
  }

  @Override
  public long seemsPending() {
    return Math.max(0, store.peekAccepted() - published);
  }

  @Override
  public JsonNode carryOut(Order order, Progress progress) {
    return WIRE.tree(resultOf(order, progress));
  }

  @Override
  public Optional<Duration> lastFreshness() {
    return logbook.lastFreshness();
  }

  @Override
  public void merge() {
    connected().engine().prepare(job.get());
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
      return run(engine -> engine.run(job, run.mode(), progress));
    } else if (order instanceof Order.Repair repair) {
      return run(engine -> engine.repair(job, repair.file(), progress));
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
          () -> connected().engine().verify(job.get(), verify.version(), progress);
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
    return connected().engine().explain(job.get());
  }

  private synchronized Connection connected() {
    if (connection == null && !closed) {
      Runner runner = runners.get();
      connection =
          new Connection(runner, new Engine(store, cancellations.cancellable(runner), poison));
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
    published = report.inputVersion();
    if (report.mode() != Mode.NONE) {
      publications.ring();
      logbook.published(report, started);
    }
    return report;
  }
}
