package dev.deltaforge.spark.runner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.JobModule;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.Rows;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.reduce.Reducers;
import dev.deltaforge.engine.Engine;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Stage;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.FailedRecord;
import dev.deltaforge.errors.PoisonRecordException;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.guard.Outside;
import dev.deltaforge.lifecycle.Lifecycle;
import dev.deltaforge.lifecycle.deploy.Jobs;
import dev.deltaforge.lifecycle.quarantine.PoisonPolicy;
import dev.deltaforge.protocol.JointBatch;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Progress;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.TaskCounts;
import dev.deltaforge.spark.runner.SyntheticWorkflow.Load;
import dev.deltaforge.spark.worker.DriverSide;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.blob.BlobFile;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.model.Table;
import dev.deltaforge.worker.task.FileToCache;
import dev.deltaforge.zset.Segment;
import java.io.File;
import java.io.IOException;
import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.Security;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkContext;
import org.apache.spark.SparkEnv;
import org.apache.spark.deploy.DeployMessages.UnregisterApplication;
import org.apache.spark.rpc.RpcAddress;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The runner on a real standalone cluster, to which it has to ship all of its own jars. */
@Timeout(300)
@Tag("long")
class StandaloneIT {
  private static final int WORKERS = 4;
  private static final int PARTITIONS = 2000;
  private static final String NO_REPLICAS = "shuffle.replicateAfter=1h";
  private static final Load TINY = new Load(3, 50);

  @TempDir static Path preferred;
  private static Standalone cluster;

  @TempDir Path folder;
  private Store store;
  private Runner runner;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new Standalone(preferred, WORKERS);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void createStore() {
    store = Store.create(new LocalStorage(folder.resolve("store")), PARTITIONS);
  }

  @AfterEach
  void disconnect() {
    runner.close();
    store.close();
  }

  @ParameterizedTest(name = "SIG{0}, with {1} direct peers")
  @CsvSource({"KILL, 48", "STOP, 1"})
  void outputLostBetweenStagesIsMadeAgainAndCountsOnce(String signal, String peers)
      throws Exception {
    connect("shuffle.directPeers=" + peers, NO_REPLICAS);
    try (SyntheticWorkflow synthetic = new SyntheticWorkflow(runner, WORKERS, TINY)) {
      synthetic.run(0, 1, 3);
      long victim = synthetic.run(1, 2).get(0).process();
      Standalone.signal(signal, victim);

      assertThat(synthetic.run(2, 3)).noneMatch(receipt -> receipt.process() == victim);
      Standalone.signal("CONT", victim);
      synthetic.run(3);

      assertThat(synthetic.counts().retried()).isPositive();
      assertThat(synthetic.counts().blocks()).isEqualTo(4 * WORKERS * WORKERS * TINY.blocks());
    }
  }

  @Test
  void outputThatIsLostHalfwayIsMadeAgainAndCountsOnce() throws Exception {
    connect("shuffle.directPeers=1", NO_REPLICAS);
    try (SyntheticWorkflow synthetic = new SyntheticWorkflow(runner, WORKERS, TINY)) {
      synthetic.run(0, 2);
      long victim = synthetic.run(1, 3).get(0).process();
      Standalone.signal("KILL", victim);

      assertThat(synthetic.run(2, 4)).noneMatch(receipt -> receipt.process() == victim);
      synthetic.run(3, 5);

      assertThat(synthetic.counts().retried()).isPositive();
      assertThat(synthetic.counts().total()).as("no stage only relays").isEqualTo(4 * WORKERS);
    }
  }

  @Test
  void aTaskMaySendAndGetMoreThanFitsItsShareOfTheHeap() {
    connect();
    try (SyntheticWorkflow synthetic = new SyntheticWorkflow(runner, 2, new Load(2000, 50_000))) {
      synthetic.run(0, 1);

      assertThat(synthetic.run(1)).allMatch(receipt -> receipt.fetchedBytes() > 90 << 20);
      assertThat(synthetic.counts().retried()).isZero();
    }
  }

  @Test
  void aNewLeaderTakesTheCoresOfAFrozenOne() throws Exception {
    Path leading = folder.resolve("leading");
    Process old =
        cluster.launch(OldLeader.class, cluster.url(), store.storage().location(), leading + "");
    while (!Files.exists(leading)) {
      assertThat(old.isAlive()).isTrue();
      Thread.sleep(50);
    }
    Standalone.signal("STOP", old.pid());

    connect();

    try (SyntheticWorkflow synthetic = new SyntheticWorkflow(runner, WORKERS, TINY)) {
      synthetic.run(0, 1);
      assertThat(synthetic.run(1)).hasSize(WORKERS);
    }
  }

  @Test
  void aGuestLeavesTheLeaderItsCores() throws Exception {
    Path leading = folder.resolve("leading");
    Process leader =
        cluster.launch(OldLeader.class, cluster.url(), store.storage().location(), leading + "");
    while (!Files.exists(leading)) {
      assertThat(leader.isAlive()).isTrue();
      Thread.sleep(50);
    }

    assertThatThrownBy(
            () -> runner = SparkRunner.asGuest(cluster.url(), store, cluster.applicationSettings()))
        .hasMessageContaining("gives no executor");
    assertThatThrownBy(
            () ->
                runner = SparkRunner.forOneRun(cluster.url(), store, cluster.applicationSettings()))
        .hasMessageContaining("gives no executor");

    connect();
    leader.destroyForcibly().waitFor();
  }

  @Test
  void anApplicationThatTheMasterForgotIsReplacedWithoutAFailedRun() throws Exception {
    connect();
    SparkContext forgotten = SparkContext.getOrCreate();
    List<Long> executors;
    try (SyntheticWorkflow synthetic = new SyntheticWorkflow(runner, WORKERS, TINY)) {
      executors = synthetic.run(0, 1).stream().map(receipt -> receipt.process()).toList();
    }

    cluster.failOverAndForgetApplications();
    for (long executor : executors) {
      Standalone.signal("KILL", executor);
    }
    while (!forgotten.isStopped()) {
      Thread.sleep(100);
    }

    try (SyntheticWorkflow synthetic = new SyntheticWorkflow(runner, WORKERS, TINY)) {
      synthetic.run(0, 1);
      assertThat(synthetic.run(1)).hasSize(WORKERS);
    }
  }

  /** Its server would otherwise resign, and the next would end whoever has taken the cores. */
  @Test
  void anApplicationThatWasEndedDoesNotSeemCutOffWhileItsExecutorsLinger() throws Exception {
    connect();
    SparkContext ended = SparkContext.getOrCreate();
    while (runner.workers().size() < WORKERS) {
      Thread.sleep(50);
    }
    List<ProcessHandle> executors = cluster.executors();
    try {
      for (ProcessHandle executor : executors) {
        Standalone.signal("STOP", executor.pid());
      }
      while (!DriverSide.current().registry().isCutOff()) {
        Thread.sleep(50);
      }

      ended
          .env()
          .rpcEnv()
          .setupEndpointRef(RpcAddress.fromSparkURL(cluster.url()), "Master")
          .send(new UnregisterApplication(ended.applicationId()));
      while (!ended.isStopped()) {
        Thread.sleep(50);
      }
      assertThat(executors).filteredOn(ProcessHandle::isAlive).hasSizeGreaterThanOrEqualTo(WORKERS);
    } finally {
      executors.forEach(ProcessHandle::destroyForcibly);
    }
  }

  @Test
  void theEngineIsExactAndIncrementalThoughTasksFailAndAreSpeculated() throws IOException {
    connect("faults.fail=0.05", "faults.stall=0.05");
    TaskCounts tasks = TaskCounts.NONE;
    try (Store reference = Store.create(new LocalStorage(folder.resolve("other")), PARTITIONS);
        Runner threads = new ThreadRunner(reference.storage(), 2)) {
      Engine onSpark = Lifecycle.engine(store, runner);
      Engine onThreads = Lifecycle.engine(reference, threads);
      for (int batch = 0; batch < 8; batch++) {
        Path file = writeBatch(batch, batch == 0 ? 20_000 : 200);
        JobCode job = submit(store, file);
        RunReport report = onSpark.run(job, Mode.INCREMENTAL);
        onThreads.run(submit(reference, file), Mode.FULL);
        onSpark.prepare(job);

        assertThat(report.mode()).isEqualTo(batch == 0 ? Mode.FULL : Mode.INCREMENTAL);
        assertThat(store.head().tables()).isEqualTo(reference.head().tables());
        tasks = tasks.plus(report.tasks());
      }
    }
    assertThat(tasks.retried()).isPositive();
    assertThat(tasks.speculated()).isPositive();
    for (int worker = 0; worker < WORKERS; worker++) {
      assertThat(cluster.cacheOf(worker)).isNotEmptyDirectory();
    }
  }

  @Test
  void executorsRunAJobUnderItsOwnLoaderAndRefuseAnotherPlan() throws IOException {
    connect();
    Engine engine = Lifecycle.engine(store, runner);
    List<Path> jars = List.of(cluster.testJar());
    JobCode job = Jobs.deploy(store, Tunable.class.getName(), jars);
    try (Ingest ingest = Jobs.ingest(store, () -> job, 1)) {
      ingest.submit(Submission.fresh(), List.of(writeBatch(0, 100)));
    }
    engine.run(job, Mode.FULL);
    assertThat(store.head().table("notes").digest().rows()).isPositive();

    Security.setProperty(Tunable.SETTING, "on the driver only");
    try {
      JobCode other = Jobs.deploy(store, Tunable.class.getName(), jars);
      assertThatThrownBy(() -> engine.run(other, Mode.FULL))
          .hasMessageContainingAll("another plan", "map to Note");
    } finally {
      Security.setProperty(Tunable.SETTING, "");
    }
    assertThat(store.head().number()).isEqualTo(1);
  }

  @Test
  void aChangedJobKeepsItsStateAndIsExactThoughTasksFailAndAreSpeculated() throws IOException {
    connect("faults.fail=0.1", "faults.stall=0.2");
    Engine engine = Lifecycle.engine(store, runner);
    engine.run(submit(store, writeBatch(0, 20_000)), Mode.AUTO);
    submit(store, writeBatch(1, 200));

    JobCode changed = Jobs.deploy(store, MoreWords.class.getName(), List.of(cluster.testJar()));
    RunReport report = engine.run(changed, Mode.INCREMENTAL);

    assertThat(report.reason()).contains("steps are rebuilt ('rarest', 'table rarest')");
    assertThat(store.state(2).segments("step/uses"))
        .containsAll(store.state(1).segments("step/uses"));
    assertThat(engine.verify(changed, 2).ok()).isTrue();
  }

  @Test
  void executorsGetParametersAndReadRecordsOfEverySchemaVersion() throws IOException {
    connect();
    Engine engine = Lifecycle.engine(store, runner);
    List<Path> jars = List.of(cluster.testJar());
    try (Ingest ingest = Jobs.ingest(store, 1)) {
      JobCode old = Jobs.deploy(store, Words.class.getName(), jars);
      ingest.submit(Submission.fresh(), List.of(writeBatch(0, 100)));
      engine.run(old, Mode.FULL);

      JobCode next = Jobs.deploy(store, Rated.class.getName(), jars, Map.of("least", "4"));
      Stream<String> rated =
          Stream.of(3, 4, 5).map("{\"id\":-%1$d,\"text\":\"new\",\"stars\":%1$d}"::formatted);
      Path file = Files.write(folder.resolve("rated.jsonl"), rated.toList());
      Submission notes = Submission.fresh().withInput("notes");
      ingest.submit(JointBatch.of(notes, List.of(file.toString())), Optional.of(runner));
      assertThat(engine.run(old, Mode.INCREMENTAL).changedRecords()).isEqualTo(3);
      // Only the new job declares this input, so the executors need both jobs to keep it.
      ingest.submit(Submission.fresh().withInput("drafts"), List.of(file));
      assertThat(engine.run(old, Mode.INCREMENTAL).changedRecords()).isEqualTo(3);
      engine.run(next, Mode.AUTO);
    }

    assertThat(store.head().table("liked").digest().rows()).isEqualTo(2);
    assertThat(store.head().table("drafts").digest().rows()).isEqualTo(3);
  }

  @Test
  void aRollbackIsExactThoughTasksFailAndAreSpeculated() throws IOException {
    connect("faults.fail=0.1", "faults.stall=0.2");
    Engine engine = Lifecycle.engine(store, runner);
    JobCode job = null;
    for (int batch = 0; batch < 3; batch++) {
      job = submit(store, writeBatch(batch, batch == 2 ? 200 : 20_000));
      engine.run(job, Mode.INCREMENTAL);
      engine.prepare(job);
    }

    for (long version : List.of(2L, 1L, 0L, 3L)) {
      store.rollBack("to " + version, version, false);
      engine.run(job, version == 1 ? Mode.FULL : Mode.INCREMENTAL);
      engine.prepare(job);

      if (version > 0) {
        assertThat(store.head().tables()).isEqualTo(store.version(version).tables());
      } else {
        assertThat(store.head().tables()).allMatch(table -> table.digest().rows() == 0);
      }
    }
    store.clean(1);
    assertThat(engine.verify(job, store.head().number()).ok()).isTrue();
  }

  @Test
  void badRecordsAreQuarantinedOnceEachThoughTasksFailAndAreSpeculated() throws IOException {
    connect("faults.fail=0.1", "faults.stall=0.2");
    Engine engine = Lifecycle.engine(store, runner, new PoisonPolicy(100));
    JobCode job = Jobs.deploy(store, Picky.class.getName(), List.of(cluster.testJar()));
    for (int batch = 0; batch < 2; batch++) {
      try (Ingest ingest = Jobs.ingest(store, () -> job, 2)) {
        ingest.submit(Submission.fresh(), List.of(writeBatch(batch, 25_000)));
      }
      long accepted = store.accepted();

      RunReport report = engine.run(job, Mode.INCREMENTAL);

      assertThat(report.quarantinedRecords()).isEqualTo(25);
      assertThat(report.records()).isEqualTo(22_500 - 25);
      assertThat(report.inputVersion()).isEqualTo(store.accepted()).isEqualTo(accepted + 25);
    }
    assertThat(engine.verify(job, store.head().number()).ok()).isTrue();
  }

  @Test
  void aCostlyMapHasOneAnswerForEachValueThoughTasksFailAreSpeculatedAndDie() throws IOException {
    connect("faults.fail=0.15", "faults.stall=0.04", NO_REPLICAS);
    Engine engine = Lifecycle.engine(store, runner);
    JobCode job = submitWords(3, id -> id == 7 ? RandomAnswers.FATAL : "w" + id % 3000);

    TaskCounts tasks = engine.run(job, Mode.AUTO).tasks();
    List<Table> first = store.head().tables();
    assertThat(first.get(0).digest().rows()).isEqualTo(3001);
    assertThat(takeCalls()).hasSizeGreaterThan(3001);
    submitWords(3, id -> "w" + (id % 3000 + 2000));
    tasks = tasks.plus(engine.run(job, Mode.INCREMENTAL).tasks());
    assertThat(store.head().table("told").digest().rows()).isEqualTo(3000);
    assertThat(takeCalls()).allMatch(word -> Integer.parseInt(word.substring(1)) >= 3000);
    store.rollBack("undo", 1, false);
    tasks = tasks.plus(engine.run(job, Mode.FULL).tasks());

    assertThat(store.head().tables()).isEqualTo(first);
    assertThat(engine.verify(job, 2).ok()).isTrue();
    assertThat(takeCalls()).isEmpty();
    assertThat(tasks.retried()).isPositive();
  }

  @Test
  void aSpeculativeAttemptDoesNotRepeatASlowCall() throws IOException {
    connect();
    while (runner.workers().size() < WORKERS) {
      LockSupport.parkNanos(50_000_000);
    }
    // All the tasks must call at once, as Spark never speculates on a stage of a single task.
    JobCode job = submitWords(WORKERS, id -> id == 7 ? RandomAnswers.SLOW : "w" + id % 300);
    File gate = Files.createFile(folder.resolve(RandomAnswers.GATE)).toFile();
    Progress opensOnSpeculation =
        status -> {
          if (status.tasks().speculated() > 0) {
            gate.delete();
          }
        };

    RunReport report =
        Lifecycle.engine(store, runner).run(() -> job, Mode.AUTO, opensOnSpeculation);

    assertThat(takeCalls()).hasSize(301).doesNotHaveDuplicates();
    assertThat(report.tasks().speculated()).isPositive();
  }

  private JobCode submitWords(int concurrency, IntFunction<String> word) throws IOException {
    Path log = Files.write(folder.resolve("calls"), List.of());
    String note = "{\"id\":%d,\"question\":{\"log\":\"%s\",\"word\":\"%s\"}}";
    List<String> notes =
        IntStream.range(0, 20_000).mapToObj(id -> note.formatted(id, log, word.apply(id))).toList();
    JobCode job =
        Jobs.deploy(
            store,
            RandomAnswers.class.getName(),
            List.of(cluster.testJar()),
            Map.of("concurrency", "" + concurrency));
    try (Ingest ingest = Jobs.ingest(store, () -> job, 2)) {
      ingest.submit(Submission.fresh(), List.of(Files.write(folder.resolve("words.jsonl"), notes)));
    }
    return job;
  }

  private List<String> takeCalls() throws IOException {
    List<String> calls = Files.readAllLines(folder.resolve("calls"));
    Files.write(folder.resolve("calls"), List.of());
    return calls;
  }

  @Test
  void onFullDisksUsedOutputGoesEarlyAndALossThenRepeatsTheStagesBefore() throws Exception {
    connect(NO_REPLICAS);
    DriverSide.current().registry().disks().hasFree("a full disk", "its host", 0);
    try (SyntheticWorkflow synthetic = new SyntheticWorkflow(runner, WORKERS, TINY)) {
      synthetic.run(0, 1);
      synthetic.run(1, 2);
      Standalone.signal("KILL", synthetic.run(2, 3).get(0).process());

      synthetic.run(3);

      assertThat(synthetic.counts().retried()).isGreaterThan(2 * WORKERS);
    }
    try (SyntheticWorkflow synthetic = new SyntheticWorkflow(runner, WORKERS, TINY)) {
      synthetic.run(0, 1);
      assertThat(synthetic.run(1)).hasSize(WORKERS);
    }
  }

  @Test
  void whatAKilledExecutorWroteIsDeletedByTheNext() throws Exception {
    connect();
    Path left;
    Path shuffleFiles;
    try (Workflow workflow = runner.open(SyntheticWorkflow.NO_JOB, 1)) {
      Scratch scratch = workflow.run(new Stage<>(0, "look", List.of(), List.of(new Look()))).get(0);
      left = Path.of(scratch.folder());
      shuffleFiles = Path.of(scratch.shuffleFolder());
      while (!Files.exists(left.resolve("deltaforge.lock"))
          || !Files.exists(shuffleFiles.resolve("deltaforge-shuffle.lock"))) {
        Thread.sleep(100);
      }
      Standalone.signal("KILL", scratch.process());
    }

    while (Files.exists(left) || Files.exists(shuffleFiles)) {
      Thread.sleep(100);
    }
  }

  /** Each task waits a second for its host, so its retries return there. */
  @Test
  void anExecutorWhoseTasksKeepFailingGetsNoMore() {
    SparkConf settings = cluster.applicationSettings().set("spark.locality.wait.node", "1s");
    runner = new SparkRunner(cluster.url(), store, settings);
    Runner placed = runner.placedBy((shard, shards) -> Optional.of(Standalone.hostOf(shard)));
    try (Workflow workflow = placed.open(SyntheticWorkflow.NO_JOB, WORKERS)) {
      String sick = workflow.run(namingStage("nobody")).get(0);

      assertThat(workflow.run(namingStage(sick))).doesNotContain(sick);
      long retried = workflow.counts().retried();
      assertThat(workflow.run(namingStage(sick))).doesNotContain(sick);

      assertThat(workflow.counts().retried()).isPositive().isEqualTo(retried);
    }
  }

  @Test
  void anExecutorsFailuresInSeveralStagesAddUp() {
    connect();
    try (Workflow workflow = runner.open(SyntheticWorkflow.NO_JOB, WORKERS)) {
      String sick = workflow.run(namingStage("nobody")).get(0);

      // A retry may go to any executor, so the three failures in a row can take three stages.
      for (int stage = 0; stage < 3; stage++) {
        assertThat(workflow.run(namingStage(sick))).doesNotContain(sick);
      }
      long retried = workflow.counts().retried();
      assertThat(workflow.run(namingStage(sick))).doesNotContain(sick);

      assertThat(workflow.counts().retried()).isPositive().isEqualTo(retried);
    }
  }

  @Test
  void emptyCachesFillWhileIdleAndVerifyLooksPastThem() throws Exception {
    connectWithWorkers();
    Engine engine = Lifecycle.engine(store, runner);
    Stream<String> notes =
        new Random(0)
            .longs(200_000)
            .mapToObj(id -> "{\"id\":%d,\"text\":\"all %x\"}".formatted(id, id * id));
    JobCode job = submit(store, Files.write(folder.resolve("notes.jsonl"), notes.toList()));
    engine.run(job, Mode.AUTO);
    cluster.emptyCaches();

    engine.prepare(job);
    List<FileToCache> wanted = FileToCache.of(store.state(1));
    assertThat(wanted).isNotEmpty();
    while (wanted.stream().anyMatch(file -> cluster.copies(store, file) == 0)) {
      Thread.sleep(100);
    }

    assertThat(engine.verify(job, 1).ok()).isTrue();
    Segment rows = store.state(1).segments(Table.setOf("counts")).get(0);
    Files.delete(folder.resolve("store").resolve(rows.file()));
    assertThat(engine.verify(job, 1).damage()).singleElement().asString().contains(rows.file());
  }

  @Test
  void blobFilesSurviveFailingTasksAreFetchedAheadAndVerifyMissesTheirDictionary()
      throws Exception {
    connectWithWorkers("faults.fail=0.1", "faults.stall=0.2");
    Engine engine = Lifecycle.engine(store, runner);
    String set = SetNames.records("notes");
    JobCode job = submit(store, writeLargeNotes(0, 4000));
    engine.run(job, Mode.AUTO);
    List<BlobFile> first = store.state(1).blobFiles(set);
    cluster.emptyCaches();

    engine.prepare(job);
    List<FileToCache> wanted = FileToCache.of(store.state(1));
    assertThat(first).isNotEmpty().allMatch(blobs -> blobs.dictionary() != null);
    assertThat(wanted).extracting(FileToCache::path).containsAll(paths(first));
    while (wanted.stream().anyMatch(file -> cluster.copies(store, file) == 0)) {
      Thread.sleep(100);
    }

    for (int lines : List.of(3000, 10)) {
      engine.run(submit(store, writeLargeNotes(lines, lines)), Mode.INCREMENTAL);
      engine.prepare(job);
    }
    assertThat(paths(store.state(3).blobFiles(set))).doesNotContainAnyElementsOf(paths(first));
    store.rollBack("undo", 1, false);
    engine.run(job, Mode.INCREMENTAL);
    List<Table> tables = store.version(1).tables();
    store.clean(1);
    assertThat(store.head().tables()).isEqualTo(tables);
    assertThat(engine.verify(job, 4).ok()).isTrue();

    String dictionary = first.get(0).dictionary().file();
    Files.delete(folder.resolve("store").resolve(dictionary));
    assertThatThrownBy(() -> engine.verify(job, 4)).hasMessageContaining(dictionary);
  }

  private static List<String> paths(List<BlobFile> files) {
    return files.stream().map(BlobFile::file).toList();
  }

  private Path writeLargeNotes(int seed, int lines) throws IOException {
    Random random = new Random(seed);
    List<String> notes = new ArrayList<>();
    for (int id = 0; id < lines; id++) {
      byte[] word = new byte[600];
      random.nextBytes(word);
      notes.add("{\"id\":%d,\"text\":\"all %s\"}".formatted(id, HexFormat.of().formatHex(word)));
    }
    return Files.write(folder.resolve(seed + ".jsonl"), notes);
  }

  private static Stage<String> namingStage(String sickExecutor) {
    List<Naming> tasks =
        IntStream.range(0, WORKERS).mapToObj(shard -> new Naming(shard, sickExecutor)).toList();
    return new Stage<>(0, "name", List.of(), tasks);
  }

  private record Scratch(String folder, String shuffleFolder, long process)
      implements Serializable {}

  private record Look() implements Task<Scratch> {
    @Override
    public int shard() {
      return 0;
    }

    @Override
    public Scratch run(TaskContext context) {
      return new Scratch(
          context.scratch().toString(),
          SparkEnv.get().blockManager().diskBlockManager().localDirs()[0].toString(),
          ProcessHandle.current().pid());
    }
  }

  @Test
  void aRecordThatKillsItsExecutorIsNamedAfterThreeDeaths() throws IOException {
    assertThatThrownBy(() -> runKiller(Integer.MAX_VALUE))
        .isInstanceOfSatisfying(
            PoisonRecordException.class,
            poison ->
                assertThat(poison.records())
                    .extracting(FailedRecord::key, FailedRecord::step, FailedRecord::cause)
                    .containsExactly(tuple("77", "map notes", FailedRecord.Cause.EXECUTOR_DIED)));
    assertThat(folder.resolve("deaths")).hasSize(3);
  }

  @Test
  void aRecordIsNotBlamedForExecutorsThatHappenToDieOnIt() throws IOException {
    assertThat(runKiller(2).version()).isEqualTo(1);
    assertThat(folder.resolve("deaths")).hasSize(2);
  }

  private RunReport runKiller(int mostDeaths) throws IOException {
    connect();
    Path deaths = Files.createFile(folder.resolve("deaths"));
    Stream<String> notes =
        IntStream.range(0, 3000)
            .mapToObj(
                id ->
                    "{\"id\":%d,\"deaths\":\"%s\",\"most\":%d}"
                        .formatted(id, deaths, id == 77 ? mostDeaths : 0));
    JobCode job = Jobs.deploy(store, Killer.class.getName(), List.of(cluster.testJar()));
    try (Ingest ingest = Jobs.ingest(store, () -> job, 2)) {
      ingest.submit(
          Submission.fresh(), List.of(Files.write(folder.resolve("a.jsonl"), notes.toList())));
    }
    return Lifecycle.engine(store, runner).run(job, Mode.AUTO);
  }

  /** Kills its process as the kernel would, and adds a byte to a file for each death. */
  public static final class Killer implements Job {
    public record Note(long id, String deaths, long most) {}

    @Override
    public void define(Pipeline pipeline) {
      Rows<Note> notes = pipeline.input(Input.of("notes", Note.class, "id"));
      pipeline.output("survivors", notes.map(Note.class, Killer::visit), "id");
    }

    private static Note visit(Note note) {
      try {
        Path deaths = Path.of(note.deaths());
        if (note.most() > 0 && Outside.read(deaths).length() < note.most()) {
          Outside.append(deaths, "x");
          Outside.start("kill", "-9", "" + ProcessHandle.current().pid());
          Thread.currentThread().join();
        }
        return note;
      } catch (InterruptedException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  /** Names its executor. */
  private record Naming(int shard, String sickExecutor) implements Task<String> {
    @Override
    public String run(TaskContext context) {
      if (SparkEnv.get().executorId().equals(sickExecutor)) {
        throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "No space left on device");
      }
      return SparkEnv.get().executorId();
    }
  }

  private void connectWithWorkers(String... settings) {
    runner =
        ExecutorWorkers.runner(
            store,
            cluster.applicationSettings(settings),
            conf -> new SparkRunner(cluster.url(), store, conf));
  }

  private void connect(String... settings) {
    runner = new SparkRunner(cluster.url(), store, cluster.applicationSettings(settings));
  }

  private Path writeBatch(int number, int lines) throws IOException {
    Random random = new Random(number);
    Stream<String> batch =
        random
            .ints(0, 25_000)
            .distinct()
            .limit(lines)
            .mapToObj(
                id ->
                    id % 10 == number
                        ? "{\"id\":%d,\"deleted\":true}".formatted(id)
                        : "{\"id\":%d,\"text\":\"all w%d v%d\"}"
                            .formatted(id, random.nextInt(50), random.nextInt(5000)));
    return Files.write(folder.resolve(number + ".jsonl"), batch.toList());
  }

  private static JobCode submit(Store store, Path batch) {
    JobCode job = Jobs.deploy(store, Words.class.getName(), List.of(cluster.testJar()));
    try (Ingest ingest = Jobs.ingest(store, () -> job, 2)) {
      ingest.submit(Submission.fresh(), List.of(batch));
    }
    return job;
  }

  /** Fails on one note in a thousand. */
  public static final class Picky implements Job {
    @Override
    public void define(Pipeline pipeline) {
      Rows<Words.Note> notes =
          pipeline
              .input(Input.of("notes", Words.Note.class, "id"))
              .filter(note -> 1000 / (note.id() % 1000 - 7) != 0);
      pipeline.output("notes", notes, "id");
    }
  }

  /** Captures a setting, and keeps a note only if it runs under its own class loader. */
  public static final class Tunable implements Job {
    static final String SETTING = "tunable.suffix";

    @Override
    public void define(Pipeline pipeline) {
      // The guard does not see this kind of setting.
      String suffix = Objects.requireNonNullElse(Security.getProperty(SETTING), "");
      Rows<Words.Note> notes =
          pipeline
              .input(Input.of("notes", Words.Note.class, "id"))
              .filter(
                  note ->
                      Thread.currentThread().getContextClassLoader()
                          == Tunable.class.getClassLoader())
              .map(Words.Note.class, note -> new Words.Note(note.id(), note.text() + suffix));
      pipeline.output("notes", notes, "id");
    }
  }

  /** Two levels of reducers, with one key that every note has. */
  public static final class Words implements Job {
    public record Note(long id, String text) {}

    public record Use(String word, long note) {}

    public record Count(String word, long notes) {}

    @Override
    public void define(Pipeline pipeline) {
      counts(pipeline);
    }

    static Rows<Count> counts(Pipeline pipeline) {
      return pipeline.include(Counting.class);
    }

    public static final class Counting implements JobModule<Rows<Count>> {
      @Override
      public Rows<Count> define(Pipeline pipeline) {
        Rows<Count> counts =
            pipeline
                .input(Input.of("notes", Note.class, "id"))
                .flatMap(
                    Use.class,
                    (note, out) ->
                        Stream.of(note.text().split(" "))
                            .forEach(word -> out.accept(new Use(word, note.id()))))
                .groupBy(String.class, Use::word)
                .reduce("uses", Reducers.count())
                .map(Count.class, Count::new);
        pipeline.output("counts", counts, "word");
        pipeline.output(
            "commonest",
            counts
                .groupBy(String.class, count -> count.word().substring(0, 2))
                .reduce("most uses", Reducers.max(Long.class, Count::notes))
                .map(Count.class, Count::new),
            "word");
        return counts;
      }
    }
  }

  /** {@link Words}, with one more table. */
  public static final class MoreWords implements Job {
    @Override
    public void define(Pipeline pipeline) {
      pipeline.output(
          "rarest",
          Words.counts(pipeline)
              .groupBy(String.class, count -> count.word().substring(0, 2))
              .reduce("rarest", Reducers.min(Long.class, Words.Count::notes))
              .map(Words.Count.class, Words.Count::new),
          "word");
    }
  }

  /** Holds every core, and then says so by making a file. */
  static final class OldLeader {
    public static void main(String[] arguments) throws Exception {
      Store store = Store.open(Storage.at(arguments[1]));
      try (Runner runner =
          new SparkRunner(
              arguments[0], store, Standalone.settings().set("spark.executor.memory", "512m"))) {
        while (runner.shards(0, PARTITIONS) < WORKERS) {
          Thread.sleep(50);
        }
        Files.createFile(Path.of(arguments[2]));
        Thread.currentThread().join();
      }
    }
  }

  /** Reads the input of {@link Words} with one field more and one less. */
  public static final class Rated implements Job {
    record Note(long id, Optional<Integer> stars) {}

    @Override
    public void define(Pipeline pipeline) {
      int least = pipeline.parameters().integer("least");
      Rows<Note> notes = pipeline.input(Input.of("notes", Note.class, "id"));
      pipeline.output("drafts", pipeline.input(Input.of("drafts", Note.class, "id")), "id");
      pipeline.output("liked", notes.filter(note -> note.stars().orElse(0) >= least), "id");
    }
  }
}
