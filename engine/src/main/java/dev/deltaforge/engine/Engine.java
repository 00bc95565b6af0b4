package dev.deltaforge.engine;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.deltaforge.engine.job.Identity;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.merge.Merger;
import dev.deltaforge.engine.plan.Plan;
import dev.deltaforge.engine.report.Explanation;
import dev.deltaforge.engine.report.Mode;
import dev.deltaforge.engine.report.Progress;
import dev.deltaforge.engine.report.RunReport;
import dev.deltaforge.engine.report.Verification;
import dev.deltaforge.engine.run.Choice;
import dev.deltaforge.engine.run.Explainer;
import dev.deltaforge.engine.run.Outcome;
import dev.deltaforge.engine.run.Pending;
import dev.deltaforge.engine.run.Run;
import dev.deltaforge.engine.run.Verifier;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.error.DamagedFileException;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Version;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Publishes versions of one store. Any number of engines may try at once, in any process: each
 * version is won by one, and the others go on from there. Thread-safe; runs take turns.
 */
public final class Engine {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Store store;
  private final Runner runner;

  /** The next version, begun in the quiet after the last; or null. */
  private NextVersion prepared;

  /** How many bytes the next quiet may merge. Runs earn it, so its cost follows theirs. */
  private final AtomicLong mergeBudget = new AtomicLong(Merger.budgetFor(0));

  public Engine(Store store, Runner runner) {
    this.store = store;
    this.runner = runner;
  }

  /** As {@link #run(JobCode, Mode, Progress)}, in silence. */
  public RunReport run(JobCode job, Mode mode) {
    return run(job, mode, Progress.IGNORED);
  }

  /** Returns once a version that reflects every batch accepted before the call is published. */
  public synchronized RunReport run(JobCode job, Mode mode, Progress progress) {
    long start = System.nanoTime();
    return store.atHead(head -> advance(head, job, mode, progress, start));
  }

  /**
   * Merges saved state in the quiet between runs, for the next run to commit. That run does not
   * wait: it takes what is finished, and this returns.
   */
  public void prepare(JobCode job) {
    NextVersion next;
    long budget;
    synchronized (this) {
      next = nextAfter(store.head());
      budget = mergeBudget.getAndSet(0);
    }
    runner.expect(store.state(store.head().number()));
    mergeBudget.addAndGet(next.merge(merger(job), budget));
  }

  /** Computes a version again from its input, and compares. */
  public Verification verify(JobCode job, long number) {
    Version version = store.version(number);
    if (number > 0 && !version.job().equals(job.identity())) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "Version %d was computed by other code than the job's present one. Verify a later one."
              .formatted(number));
    }
    Engine uncached = new Engine(store, runner.uncached());
    Verifier verifier = new Verifier(uncached.newRun(job, Progress.IGNORED), uncached.merger(job));
    Verification found = store.holding(number, () -> verifier.verify(version, store.state(number)));
    if (!found.ok()) {
      // Where no pin held, files that are missing may only have expired.
      store.requireKept(number);
    }
    return found;
  }

  public Explanation explain(JobCode job) {
    return store.atHead(head -> explain(head, job));
  }

  private Explanation explain(Version head, JobCode job) {
    List<Batch> batches = store.batches(head.inputVersion(), store.accepted());
    Choice next = choose(head, batches, job, Mode.AUTO);
    Explainer explainer = new Explainer(Plan.of(job.graph()), head, store.state(head.number()));
    return new Explanation(
        head.number(),
        store.partitions(),
        explainer.steps(),
        explainer.hotKeys(),
        explainer.learned(job.identity()),
        new Explanation.Next(
            next.mode(), next.reason(), batches.size(), Pending.of(batches).lines()));
  }

  /** Tries to publish the version after {@code head}. */
  private RunReport advance(Version head, JobCode job, Mode mode, Progress progress, long start) {
    long inputVersion = store.accepted();
    List<Batch> batches = store.batches(head.inputVersion(), inputVersion);
    Choice choice = choose(head, batches, job, mode);
    if (choice.mode() == Mode.NONE) {
      return RunReport.none(head.number(), head.inputVersion());
    }
    nextAfter(head);
    try (NextVersion next = takePrepared()) {
      Outcome outcome = compute(next, newRun(job, progress), Pending.of(batches), choice);
      long number = head.number() + 1;
      RunReport report =
          outcome.report(number, inputVersion, Duration.ofNanos(System.nanoTime() - start));
      next.commit(
          new Version(
              number,
              inputVersion,
              Instant.now(),
              batches.stream().map(Batch::id).toList(),
              job.identity(),
              outcome.tables(job.graph()),
              JSON.valueToTree(report)),
          outcome.state());
      mergeBudget.addAndGet(Merger.budgetFor(report.bytesWritten()));
      return report;
    }
  }

  /** Damaged state turns the run into a rebuild. Damaged input stops it. */
  private Outcome compute(NextVersion next, Run run, Pending pending, Choice choice) {
    try {
      if (!choice.isFull()) {
        next.checkUndamaged();
      }
      Outcome outcome = run.compute(next.state(), pending, choice, next.destination());
      return outcome.withOverdueMerges(merger(run.job()), next.destination());
    } catch (DamagedFileException e) {
      next.checkNotOvertaken();
      if (choice.isFull() || !Store.isDerived(e.path())) {
        throw e;
      }
      return compute(next, run, pending, Choice.full("saved state is damaged: " + e.getMessage()));
    }
  }

  private static Choice choose(Version head, List<Batch> batches, JobCode job, Mode wish) {
    if (head.number() > 0 && !head.job().equals(job.identity())) {
      return Choice.full("the job changed: " + Identity.difference(head.job(), job.identity()));
    } else if (wish == Mode.FULL) {
      return Choice.full("a full run was asked for");
    } else if (batches.isEmpty()) {
      return new Choice(Mode.NONE, "no batch is pending");
    } else if (head.number() == 0) {
      return Choice.full("this is the first version");
    } else if (wish == Mode.INCREMENTAL) {
      return new Choice(Mode.INCREMENTAL, "an incremental run was asked for");
    }
    return new Choice(Mode.AUTO, "incremental, unless the real delta makes a full run cheaper");
  }

  private NextVersion nextAfter(Version head) {
    if (prepared != null && !prepared.follows(head)) {
      takePrepared().close();
    }
    if (prepared == null) {
      prepared = new NextVersion(store, head);
    }
    return prepared;
  }

  private NextVersion takePrepared() {
    NextVersion next = prepared;
    prepared = null;
    next.claim();
    return next;
  }

  private Run newRun(JobCode job, Progress progress) {
    long salt = ByteBuffer.wrap(store.secret()).getLong();
    return new Run(runner, job, store.partitions(), salt, progress);
  }

  private Merger merger(JobCode job) {
    return new Merger(runner, job, store.partitions());
  }
}
