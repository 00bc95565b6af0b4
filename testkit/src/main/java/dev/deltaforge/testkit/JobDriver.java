package dev.deltaforge.testkit;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.graph.ContextLoader;
import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.Engine;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.formats.stream.StreamCompression;
import dev.deltaforge.lifecycle.Lifecycle;
import dev.deltaforge.lifecycle.check.Holds;
import dev.deltaforge.protocol.Hold;
import dev.deltaforge.protocol.JointBatch;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Feeds a job on a real store and engine, and remembers its input so as to check its output.
 *
 * <pre>{@code
 * try (JobDriver driver = JobDriver.of(new Revenue())) {
 *   driver.submit("sales", List.of(Change.upsert(new Sale(1, "Oslo", 300))));
 *   driver.run();
 *   assertEquals(List.of(new Total("Oslo", 300)), driver.rows("totals", Total.class));
 * }
 * }</pre>
 */
public final class JobDriver implements AutoCloseable {
  private static final int PARTITIONS = 4;
  private static final String FILE = "batch.jsonl";

  /** Keeps the scratch folder. */
  @SuppressWarnings("UnusedVariable")
  private final JobUnderTest source;

  private final JobCode job;
  private Optional<File> temporary = Optional.empty();
  private Store store;
  private Runner runner;
  private Engine engine;
  private Ingest ingest;
  private int linesAFile = Integer.MAX_VALUE;
  private final Map<String, SentInput> inputs = new HashMap<>();

  /** What the inputs held in each version, for a rollback to return to. */
  private final Map<Long, Map<String, SentInput>> inputsByVersion = new HashMap<>();

  /**
   * Starts a job on a new store and a runner, and closes both when it is closed. This is for tests
   * of the engine: the job stays in the caller's classes, without the guard.
   */
  public JobDriver(Job job, Store store, Runner runner) {
    this(job, Map.of(), store, runner);
  }

  /** As {@link #JobDriver(Job, Store, Runner)}, with the job's parameters. */
  public JobDriver(Job job, Map<String, String> parameters, Store store, Runner runner) {
    this(JobUnderTest.inPlace(job, JobSetup.of(parameters)), store, runner);
  }

  JobDriver(JobUnderTest source, Store store, Runner runner) {
    this(source, source.load(), store, runner);
  }

  private JobDriver(JobUnderTest source, JobCode job, Store store, Runner runner) {
    this.source = source;
    this.job = job;
    attach(store, runner);
    this.job.graph().inputs().forEach(input -> inputs.put(input.name(), new SentInput()));
    remember(0);
  }

  /**
   * Starts a job on a store in a temporary folder, which is deleted on closing. A class that could
   * be deployed is loaded again, and is refused what it has not declared.
   */
  public static JobDriver of(Job job) {
    return of(job, Map.of());
  }

  /** As {@link #of(Job)}, with the job's parameters. */
  public static JobDriver of(Job job, Map<String, String> parameters) {
    return of(job, JobSetup.of(parameters));
  }

  /** As {@link #of(Job)}, with all that a deployment would declare. */
  public static JobDriver of(Job job, JobSetup setup) {
    return of(JobUnderTest.of(job, setup));
  }

  static JobDriver of(JobUnderTest source) {
    JobCode job = source.load();
    Path folder = Path.of(System.getProperty("java.io.tmpdir"), "deltaforge-" + UUID.randomUUID());
    Store store = Store.create(new LocalStorage(folder), PARTITIONS);
    JobDriver driver = new JobDriver(source, job, store, new ThreadRunner(store.storage(), 1));
    driver.temporary = Optional.of(folder.toFile());
    return driver;
  }

  /** Carries on with the same store, opened anew, as a process would after a crash. */
  public void restart(Store reopened, Runner newRunner) {
    detach();
    attach(reopened, newRunner);
  }

  /** Sends later batches of one input as files of at most so many lines. */
  public void sendFilesOf(int lines) {
    if (lines < 1) {
      throw new IllegalArgumentException("A file has at least one line, not " + lines + ".");
    }
    linesAFile = lines;
  }

  /** Submits one batch. */
  public void submit(String input, List<Change> changes) {
    submit(input, changes, Submission.Kind.CHANGES);
  }

  /** Submits a batch that is all that the input is now to hold. */
  public void submitSnapshot(String input, List<Change> changes) {
    submit(input, changes, Submission.Kind.CONFIRMED_RESET);
  }

  /**
   * Submits one batch over several inputs.
   *
   * @param snapshots those of the inputs whose changes are all that they are now to hold
   */
  public void submit(Map<String, List<Change>> changes, String... snapshots) {
    JointBatch batch = JointBatch.withId(Submission.fresh().id());
    for (String name : snapshots) {
      batch = batch.with(input(name).name(), Submission.Kind.CONFIRMED_RESET, List.of());
    }
    List<Ingest.StagedBatch> files = new ArrayList<>();
    new TreeMap<>(changes)
        .forEach(
            (name, own) ->
                files.add(
                    ingest.stage(name, FILE, StreamCompression.UNSTATED, linesOf(name, own))));
    ingest.accept(batch, files);
    Stream.of(snapshots).forEach(name -> inputs.put(name, new SentInput()));
    changes.forEach(this::noteSent);
  }

  /** Submits a batch that makes all inputs what they were in a version that {@link #run} made. */
  public void rollBack(long version) {
    var then = inputsByVersion.get(version);
    if (then == null) {
      throw new IllegalArgumentException("This driver did not run version " + version + ".");
    }
    store.rollBack(Submission.fresh().id(), version, true);
    then.forEach((input, records) -> inputs.put(input, records.copy()));
  }

  /** Publishes what is pending, incrementally unless this is the first run. */
  public RunReport run() {
    return run(Mode.INCREMENTAL);
  }

  /** Publishes what is pending. */
  public RunReport run(Mode mode) {
    RunReport report = engine.run(job, mode);
    remember(report.version());
    return report;
  }

  /** Returns why the last run threw {@code CHECK_FAILED}, for as long as its batches are held. */
  public Optional<Hold> hold() {
    return new Holds(store).current(store.head(), null).stream().findAny();
  }

  /** Lets the next run publish the batches that a check holds. */
  public void approve() {
    Hold hold = hold().orElseThrow(() -> new IllegalStateException("No check holds any batch."));
    new Holds(store).approve(hold.id(), null);
  }

  /** Publishes what is pending, whatever the job's checks say. */
  void runApproving() {
    new Holds(store).approving(this::run);
  }

  /** Returns the latest version's rows of a table, in order. */
  public <T> List<T> rows(String table, Class<T> type) {
    if (job.graph().tables().stream().noneMatch(it -> it.name().equals(table))
        && store.head().tables().stream().noneMatch(it -> it.name().equals(table))) {
      throw new IllegalArgumentException("The job has no table " + table + ".");
    }
    try (var unused = ContextLoader.set(job.graph().loader())) {
      return new Published(store).rows(table, Codec.of(type));
    }
  }

  /** Throws an {@link AssertionError} unless each table equals a rerun over all that was sent. */
  public void checkAgainstRerun() {
    check(job.graph(), sent());
  }

  /** As {@link #checkAgainstRerun()}, for a version that another job with the same inputs made. */
  public void checkAgainstRerunOf(Job other) {
    checkAgainstRerunOf(other, sent());
  }

  /** As {@link #checkAgainstRerunOf(Job)}, over these records instead of those sent. */
  public void checkAgainstRerunOf(Job other, Map<String, ? extends Collection<Record>> records) {
    check(Pipeline.graphOf(other), records);
  }

  /** As {@link #checkAgainstRerunOf(Job)}, for a job that was deployed with these parameters. */
  public void checkAgainstRerunWith(Job other, Map<String, String> parameters) {
    check(Pipeline.graphOf(other, parameters), sent());
  }

  private Map<String, Collection<Record>> sent() {
    Map<String, Collection<Record>> records = new HashMap<>();
    inputs.forEach((input, sent) -> records.put(input, sent.records()));
    return records;
  }

  /** As {@link #checkAgainstRerun()}, over these records of each input instead of those sent. */
  public void checkAgainstRerun(Map<String, ? extends Collection<Record>> records) {
    check(job.graph(), records);
  }

  private void check(Graph graph, Map<String, ? extends Collection<Record>> records) {
    Published published = new Published(store);
    try (var unused = ContextLoader.set(graph.loader())) {
      Map<String, Collection<Record>> ofGraph = new HashMap<>(records);
      for (Input<?> input : graph.inputs()) {
        ofGraph.computeIfPresent(
            input.name(),
            (name, all) ->
                all.stream().<Record>map(it -> JobUnderTest.as(input.type(), it)).toList());
      }
      Rerun rerun = new Rerun(ofGraph, published);
      graph.tables().forEach(table -> published.check(table, rerun));
    }
  }

  /** Returns what takes its batches in, for what this class does not offer. */
  public Ingest ingest() {
    return ingest;
  }

  /** Returns the engine, for what this class does not offer, such as {@code explain}. */
  public Engine engine() {
    return engine;
  }

  /** Returns the job as the engine takes it. */
  public JobCode job() {
    return job;
  }

  @Override
  public void close() {
    detach();
    temporary.ifPresent(JobDriver::delete);
  }

  private void remember(long version) {
    Map<String, SentInput> copy = new HashMap<>();
    inputs.forEach((input, records) -> copy.put(input, records.copy()));
    inputsByVersion.put(version, copy);
  }

  private static void delete(File file) {
    Stream.ofNullable(file.listFiles()).flatMap(Stream::of).forEach(JobDriver::delete);
    file.delete();
  }

  private void detach() {
    ingest.close();
    runner.close();
    store.close();
  }

  private void attach(Store newStore, Runner newRunner) {
    store = newStore;
    runner = newRunner;
    engine = Lifecycle.engine(store, runner);
    ingest = new Ingest(store, job, 1);
    ingest.markings().markFrom(0);
  }

  private void submit(String name, List<Change> changes, Submission.Kind kind) {
    Submission submission = Submission.fresh().withInput(name).withKind(kind);
    if (changes.size() <= linesAFile) {
      ingest.submit(submission, FILE, StreamCompression.UNSTATED, linesOf(name, changes));
    } else {
      List<Ingest.StagedBatch> files = new ArrayList<>();
      for (int from = 0; from < changes.size(); from += linesAFile) {
        List<Change> own = changes.subList(from, Math.min(changes.size(), from + linesAFile));
        files.add(ingest.stage(name, FILE, StreamCompression.UNSTATED, linesOf(name, own)));
      }
      ingest.accept(submission, files);
    }
    if (kind != Submission.Kind.CHANGES) {
      inputs.put(name, new SentInput());
    }
    noteSent(name, changes);
  }

  private InputStream linesOf(String name, List<Change> changes) {
    try (var unused = ContextLoader.set(job.graph().loader())) {
      return new ByteArrayInputStream(Change.toJsonLines(changes, input(name)));
    }
  }

  private void noteSent(String name, List<Change> changes) {
    Input<?> input = input(name);
    try (var unused = ContextLoader.set(job.graph().loader())) {
      changes.forEach(change -> inputs.get(name).apply(change, input));
    }
  }

  private Input<?> input(String name) {
    return job.graph().inputs().stream()
        .filter(declared -> declared.name().equals(name))
        .findAny()
        .orElseThrow(() -> new IllegalArgumentException("The job has no input " + name + "."));
  }
}
