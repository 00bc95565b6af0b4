package dev.deltaforge.spark.runner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.deltaforge.engine.job.Release;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.ShuffleBlock;
import dev.deltaforge.engine.task.Stage;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.TaskCounts;
import dev.deltaforge.spark.runner.SyntheticWorkflow.Load;
import dev.deltaforge.spark.runner.SyntheticWorkflow.Receipt;
import dev.deltaforge.spark.worker.DriverSide;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentFile;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.SegmentWriter;
import dev.deltaforge.zset.SegmentWriter.Layout;
import java.io.File;
import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.MapOutputTrackerMaster;
import org.apache.spark.SparkContext;
import org.apache.spark.SparkEnv;
import org.apache.spark.scheduler.MapStatus;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerExecutorAdded;
import org.apache.spark.scheduler.SparkListenerExecutorRemoved;
import org.apache.spark.scheduler.SparkListenerJobStart;
import org.apache.spark.scheduler.cluster.ExecutorInfo;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import scala.collection.immutable.Map$;

/** The runner on Spark's local mode. What takes several processes is in {@link StandaloneIT}. */
@Timeout(120)
@ParameterizedClass(name = "shufflePlugin={0}")
@ValueSource(booleans = {false, true})
class SparkRunnerTest {
  private static final Load TINY = new Load(2, 20);

  @Parameter boolean hasPlugin;
  @TempDir Path folder;
  private Store store;
  private Runner runner;

  @AfterEach
  void stop() {
    runner.close();
    store.close();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({"in one hop, 48, 0", "in two hops, 1, 22"})
  void eachShardGetsJustWhatWasSentToIt(String way, String directPeers, int relayTasks) {
    start("shuffle.directPeers=" + directPeers);
    try (SyntheticWorkflow synthetic = new SyntheticWorkflow(runner, 11, TINY)) {
      synthetic.run(0, 2, 255);
      synthetic.run(2, List.of(9, 0, 4), 255);
      List<Receipt> last = synthetic.run(255);
      synthetic.run(255, List.of(3));

      assertThat(last).allMatch(receipt -> receipt.fetchedBytes() > 0);
      assertThat(synthetic.counts())
          .isEqualTo(new TaskCounts(26 + relayTasks, 0, 0, (11 * 2 + 3) * 11 * 2));
    }
  }

  @ParameterizedTest(name = "faults.fail={0}")
  @CsvSource({"0", "0.2"})
  void aStageWithATaskInEveryShardMakesTheFirstHopOfOutputThatPassesOverIt(String failing) {
    start("shuffle.directPeers=1", "faults.fail=" + failing);
    try (SyntheticWorkflow synthetic = new SyntheticWorkflow(runner, 5, TINY)) {
      synthetic.run(0, 2, 4);
      synthetic.run(1, 3);
      synthetic.run(2, 4);
      synthetic.run(3, 5);
      synthetic.run(4);
      synthetic.run(5);

      // Stage 1 relays for 2, and 2 for 3. Stage 3 relays for 4, from both 0 and 2.
      // Stage 4 sends nothing, so only stage 5 needs a relay of its own.
      assertThat(synthetic.counts().total()).isEqualTo(6 * 5 + 5);
    }
  }

  @Test
  void droppingAShuffleSparesTheOneThatItWasMadeFrom() {
    start();
    try (SyntheticWorkflow synthetic = new SyntheticWorkflow(runner, 3, TINY)) {
      synthetic.run(0, 1, 4);
      synthetic.run(1, 2);
      synthetic.run(2);
      synthetic.run(3);
      synthetic.run(4);

      assertThat(synthetic.counts().retried()).isZero();
    }
  }

  @Test
  void aShardHearsOnceFromTasksThatChooseOneHopAndFromThoseThatChooseTwo() {
    start("shuffle.directPeers=1", "faults.fail=0.2");
    // Pieces of 64 KiB on average, so that the tasks differ on whether theirs are small.
    try (SyntheticWorkflow synthetic = new SyntheticWorkflow(runner, 12, new Load(1, 75_000))) {
      synthetic.run(0, 1);
      synthetic.run(1);

      assertThat(synthetic.counts().total()).as("some took two hops").isEqualTo(3 * 12);
    }
  }

  /** Shard 0 would pass from two hops to one, and be heard twice. Shard 1 would not be heard. */
  @Test
  void aRerunBetweenTheTwoHopsKeepsToTheWayOfItsFirstAttempt() throws Exception {
    start("shuffle.directPeers=1");
    Path lost = folder.resolve("lost");
    List<Integer> shards = List.of(0, 1, 2, 3);
    try (Workflow workflow = runner.open(SyntheticWorkflow.NO_JOB, shards.size())) {
      var senders =
          shards.stream().map(shard -> new SwitchingSender(shard, shards, lost + "")).toList();
      var readers = shards.stream().map(Senders::new).toList();
      workflow.run(new Stage<>(0, "send", List.of(2), senders));
      workflow.run(new Stage<>(1, "first hop", List.of(3), readers));
      Files.createFile(lost);
      ((MapOutputTrackerMaster) SparkEnv.get().mapOutputTracker())
          .unregisterAllMapAndMergeOutput(0);

      assertThat(workflow.run(new Stage<>(2, "read", List.of(), readers)))
          .containsOnly(new ArrayList<>(shards));
      assertThat(workflow.counts().retried()).isEqualTo(shards.size());
    }
  }

  /** Sends its shard's number, with padding that suits one hop or with none. A file swaps that. */
  private record SwitchingSender(int shard, List<Integer> shards, String swap)
      implements Task<String> {
    @Override
    public String run(TaskContext context) {
      boolean isPadded = (shard % 2 == 0) == Files.exists(Path.of(swap));
      byte[] block = new byte[isPadded ? 100_000 : 1];
      new SplittableRandom(shard).nextBytes(block);
      block[0] = (byte) shard;
      shards.forEach(to -> context.send(2, to, block));
      return "";
    }
  }

  /** Returns the first byte of each block that it got, in ascending order. */
  private record Senders(int shard) implements Task<ArrayList<Integer>> {
    @Override
    public ArrayList<Integer> run(TaskContext context) {
      ArrayList<Integer> senders = new ArrayList<>();
      for (ShuffleBlock block : context.inbox()) {
        byte[] first = new byte[1];
        block.read(0, first, 0, 1);
        senders.add((int) first[0]);
      }
      senders.sort(null);
      return senders;
    }
  }

  @Test
  void sparkRunsNoTaskBesidesTheEnginesOwn() {
    start();
    try (SyntheticWorkflow synthetic = new SyntheticWorkflow(runner, 3, TINY)) {
      synthetic.run(0, 1);
      synthetic.run(1, 2);
    }
    try (Workflow workflow = runner.open(SyntheticWorkflow.NO_JOB, 1)) {
      var stage = new Stage<>(0, "look", List.of(), List.of(new AttemptsBefore(0)));

      assertThat(workflow.run(stage)).containsExactly(6L);
    }
  }

  private record AttemptsBefore(int shard) implements Task<Long> {
    @Override
    public Long run(TaskContext context) {
      return org.apache.spark.TaskContext.get().taskAttemptId();
    }
  }

  /** Spark would have executors fetch it from each other, and so from one that is frozen. */
  @Test
  void withThePluginAStagesCodeComesWithItsTasks() {
    start();
    try (Workflow workflow = runner.open(SyntheticWorkflow.NO_JOB, 1)) {
      var stage = new Stage<>(0, "look", List.of(), List.of(new SeesBroadcast(0)));

      assertThat(workflow.run(stage)).containsExactly(!hasPlugin);
    }
  }

  private record SeesBroadcast(int shard) implements Task<Boolean> {
    @Override
    public Boolean run(TaskContext context) {
      return SparkEnv.get().blockManager().getMatchingBlockIds(id -> id.isBroadcast()).nonEmpty();
    }
  }

  @Test
  void bigBlocksGoInOneHopAndTheirFilesAreDropped() throws Exception {
    start("shuffle.directPeers=1");
    try (SyntheticWorkflow synthetic = new SyntheticWorkflow(runner, 4, new Load(50, 150_000))) {
      synthetic.run(0, 1);
      synthetic.run(1);
      assertThat(synthetic.counts().total()).isEqualTo(8);
      assertThat(shuffleFiles("shuffle_0_")).isPositive();

      synthetic.run(2, 3);
      while (shuffleFiles("shuffle_0_") > 0) {
        Thread.sleep(10);
      }
      synthetic.run(3);
    }
    while (shuffleFiles("shuffle_") > 0) {
      Thread.sleep(10);
    }
  }

  @Test
  void failedAttemptsAreRetriedCountedAndHeardOnce() {
    start("faults.fail=0.2", "shuffle.directPeers=1");
    try (SyntheticWorkflow synthetic = new SyntheticWorkflow(runner, 20, TINY)) {
      synthetic.run(0, 1, 2);
      synthetic.run(1, 2);
      synthetic.run(2);

      assertThat(synthetic.counts().retried()).isPositive();
      assertThat(synthetic.counts().blocks()).isEqualTo(3 * 20 * 20 * 2);
    }
  }

  @Test
  void theRetryOfATaskThatCallsCostlyMapsGetsItsTurnThoughNoEventArrives() {
    start();
    Semaphore events = new Semaphore(0);
    SparkContext.getOrCreate()
        .addSparkListener(
            new SparkListener() {
              @Override
              public void onJobStart(SparkListenerJobStart job) {
                events.acquireUninterruptibly();
              }
            });
    try (Workflow workflow = runner.open(SyntheticWorkflow.NO_JOB, 1)) {
      try {
        assertThat(workflow.run(new Stage<>(0, "call", List.of(), List.of(new FailsOnce(0)))))
            .containsExactly(1);
      } finally {
        events.release();
      }
    }
  }

  private record FailsOnce(int shard) implements Task<Integer> {
    @Override
    public boolean hasExternalEffects() {
      return true;
    }

    @Override
    public Integer run(TaskContext context) {
      int attempt = org.apache.spark.TaskContext.get().attemptNumber();
      if (attempt == 0) {
        throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "A passing fault");
      }
      return attempt;
    }
  }

  @Test
  void aFailureThatNoRetryWouldCureArrivesAsItIsAndStopsTheOtherTasks() {
    start();
    try (Workflow workflow = runner.open(SyntheticWorkflow.NO_JOB, 2)) {
      Throwing damaged = new Throwing(() -> new DamagedFileException("state/a", "it is missing"));
      Stage<String> stage = new Stage<>(0, "probe", List.of(), List.of(damaged, new Endless()));

      assertThat(catchThrowableOfType(DamagedFileException.class, () -> workflow.run(stage)).path())
          .isEqualTo("state/a");
      assertThat(workflow.counts().retried()).isZero();
    }
  }

  @Test
  void anAbandonedWorkflowEndsItsTasksAndTheNextOneRuns() {
    start();
    try (Workflow workflow = runner.open(SyntheticWorkflow.NO_JOB, 2)) {
      Stage<String> stage = new Stage<>(0, "merge", List.of(), List.of(new Endless()));
      CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS).execute(workflow::abandon);

      assertThatThrownBy(() -> workflow.run(stage)).isInstanceOf(CancellationException.class);
    }
    try (SyntheticWorkflow synthetic = new SyntheticWorkflow(runner, 2, TINY)) {
      synthetic.run(0, 1);
      assertThat(synthetic.run(1)).hasSize(2);
    }
  }

  @Test
  void backgroundWorkThatNeverEndsLeavesCoresForARun() throws Exception {
    start();
    Runner background = runner.background().uncached();
    int shards = background.shards(1L << 40, store.partitions());
    List<Task<String>> tasks =
        IntStream.range(0, shards).<Task<String>>mapToObj(Stuck::new).toList();
    ExecutorService threads = Executors.newCachedThreadPool();
    try (Workflow backfill = background.open(SyntheticWorkflow.NO_JOB, shards);
        Workflow verify = background.open(SyntheticWorkflow.NO_JOB, shards)) {
      List<Future<?>> stages = new ArrayList<>();
      for (Workflow workflow : List.of(backfill, verify)) {
        stages.add(threads.submit(() -> workflow.run(new Stage<>(0, "map", List.of(), tasks))));
      }
      while (backfill.status().running() + verify.status().running() < shards) {
        Thread.sleep(10);
      }

      try (SyntheticWorkflow synthetic = new SyntheticWorkflow(runner, 4, TINY)) {
        synthetic.run(0, 1);
        assertThat(synthetic.run(1)).hasSize(4);
      }

      assertThat(backfill.status().running() + verify.status().running()).isEqualTo(shards);
      List.of(backfill, verify).forEach(Workflow::abandon);
      for (Future<?> stage : stages) {
        assertThatThrownBy(stage::get).hasCauseInstanceOf(CancellationException.class);
      }
    } finally {
      threads.shutdown();
    }
  }

  /** Only then can the other machines make up for a slow one, and a lost task is short. */
  @Test
  @ExpectedToFail(
      value = "background work leaves cores free by having fewer shards than cores",
      withExceptions = AssertionError.class)
  void aLargeVerifyIsCutIntoSeveralWavesOfTasks() {
    start();
    Runner verify = runner.background().uncached();

    assertThat(verify.shards(1L << 40, store.partitions())).isGreaterThan(verify.cores());
  }

  private record Stuck(int shard) implements Task<String> {
    @Override
    public String run(TaskContext context) {
      return new Endless().run(context);
    }
  }

  @Test
  void aCauseThatCannotTravelIsDescribed() {
    start();
    Throwing task =
        new Throwing(() -> new DeltaForgeException(ErrorCode.USER_CODE, "map", new JobsOwn()));

    DeltaForgeException failure = failureOf(task);

    assertThat(failure.code()).isEqualTo(ErrorCode.USER_CODE);
    assertThat(failure.getCause()).hasToString(JobsOwn.class.getName() + ": no such page");
    assertThat(failure.getCause().getStackTrace()[0].getClassName()).contains("SparkRunnerTest");
  }

  @Test
  void aFailureByCircumstanceArrivesWithItsCodeAfterRetries() {
    start();
    try (Workflow workflow = runner.open(SyntheticWorkflow.NO_JOB, 1)) {
      Throwing task = new Throwing(() -> new DeltaForgeException(ErrorCode.OVERLOADED, "busy"));

      assertThatThrownBy(() -> workflow.run(new Stage<>(0, "map", List.of(), List.of(task))))
          .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
      assertThat(workflow.counts().retried()).isEqualTo(9);
    }
    assertThat(failureOf(new Throwing(() -> new IllegalStateException("a bug"))))
        .hasMessageContaining("a bug");
  }

  @Test
  void theRetriesOfAFailedStageAreCountedThoughSparksEventsLag() {
    start();
    var heard = new CompletableFuture<Void>();
    SparkContext.getOrCreate()
        .addSparkListener(
            new SparkListener() {
              @Override
              public void onJobStart(SparkListenerJobStart job) {
                heard.join();
              }
            });
    try (Workflow workflow = runner.open(SyntheticWorkflow.NO_JOB, 1)) {
      Throwing task = new Throwing(() -> new DeltaForgeException(ErrorCode.OVERLOADED, "busy"));

      try {
        assertThatThrownBy(() -> workflow.run(new Stage<>(0, "map", List.of(), List.of(task))))
            .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
      } finally {
        heard.completeOnTimeout(null, 100, TimeUnit.MILLISECONDS);
      }
      assertThat(workflow.counts().retried()).isEqualTo(9);
    }
  }

  @Test
  void workflowsRunSideBySideAndCountApart() {
    start();
    Stream.of(3, 5, 8)
        .map(
            shards ->
                CompletableFuture.runAsync(
                    () -> {
                      try (SyntheticWorkflow synthetic =
                          new SyntheticWorkflow(runner, shards, TINY)) {
                        synthetic.run(0, 1);
                        synthetic.run(1);
                        assertThat(synthetic.counts())
                            .isEqualTo(new TaskCounts(2L * shards, 0, 0, 2L * shards * shards));
                      }
                    },
                    work -> new Thread(work).start()))
        .toList()
        .forEach(CompletableFuture::join);
  }

  @Test
  void anApplicationInWhichAnExecutorsIdIsUsedAgainIsReplaced() throws InterruptedException {
    start();
    SparkContext first = SparkContext.getOrCreate();
    var info = new ExecutorInfo("elsewhere", 1, Map$.MODULE$.empty());
    for (int i = 0; i < 2; i++) {
      first.listenerBus().post(new SparkListenerExecutorAdded(0, "7", info));
      first.listenerBus().post(new SparkListenerExecutorRemoved(0, "7", "killed"));
    }
    while (!first.isStopped()) {
      Thread.sleep(10);
    }

    try (SyntheticWorkflow synthetic = new SyntheticWorkflow(runner, 2, TINY)) {
      synthetic.run(0, 1);
      assertThat(synthetic.run(1)).hasSize(2);
    }
  }

  @Test
  void anApplicationThatDiesFailsItsWorkflowAndIsReplaced() {
    start();
    try (SyntheticWorkflow synthetic = new SyntheticWorkflow(runner, 2, TINY)) {
      synthetic.run(0, 1);
      SparkContext.getOrCreate().stop();

      assertThatThrownBy(() -> synthetic.run(1))
          .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
      assertThat(runner.workers()).isEmpty();
    }
    try (SyntheticWorkflow synthetic = new SyntheticWorkflow(runner, runner.shards(0, 64), TINY)) {
      assertThat(runner.workers()).hasSize(1);
      assertThat(synthetic.run(0, 1)).hasSize(4);
      synthetic.run(1);
    }
  }

  @ParameterizedTest(name = "lookupCache.size={0}")
  @CsvSource({"1m, true", "0, false"})
  void anExecutorKeepsLookupsWarmFromOneWorkflowToTheNext(String size, boolean warm) {
    start("lookupCache.size=" + size);
    LookUp lookUp;
    try (SegmentFile file = new SegmentFile(store.storage(), "segment")) {
      SegmentWriter writer = file.segment(Layout.PROBED);
      writer.add(LookUp.ROW, LookUp.ROW.length, 7);
      lookUp = new LookUp(writer.finish().orElseThrow());
      file.finish();
    }

    List<Long> bytesRead = new ArrayList<>();
    for (int run = 0; run < 3; run++) {
      try (Workflow workflow = runner.open(SyntheticWorkflow.NO_JOB, 1)) {
        bytesRead.addAll(workflow.run(new Stage<>(0, "look up", List.of(), List.of(lookUp))));
      }
    }

    assertThat(bytesRead.get(0)).isPositive();
    assertThat(bytesRead.get(2)).isEqualTo(warm ? 0 : bytesRead.get(0));
  }

  @Test
  void theNextTermsApplicationWaitsForTheLast() throws Exception {
    start();
    var settings = Standalone.settings().set("spark.local.dir", folder.resolve("next") + "");
    var next = new FutureTask<>(() -> new SparkRunner("local[1]", store, settings));
    Thread term = new Thread(next);
    term.start();
    while (!next.isDone() && !Arrays.toString(term.getStackTrace()).contains("awaitTheLast")) {
      Thread.sleep(1);
    }

    runner.close();

    runner = next.get();
    assertThat(runner.workers()).isNotEmpty();
  }

  private void start(String... settings) {
    store = Store.create(new LocalStorage(folder.resolve("store")), 64);
    runner =
        new SparkRunner(
            "local[4]",
            store,
            Standalone.settings(settings)
                .set("spark.deltaforge.shufflePlugin", hasPlugin + "")
                .set("spark.local.dir", folder.resolve("spark") + ""));
  }

  private DeltaForgeException failureOf(Throwing task) {
    try (Workflow workflow = runner.open(SyntheticWorkflow.NO_JOB, 1)) {
      return catchThrowableOfType(
          DeltaForgeException.class,
          () -> workflow.run(new Stage<>(0, "map", List.of(), List.of(task))));
    }
  }

  private static long shuffleFiles(String prefix) {
    return SparkEnv.get()
        .blockManager()
        .diskBlockManager()
        .getAllFiles()
        .count(file -> file.getName().startsWith(prefix));
  }

  private interface Failure extends Supplier<RuntimeException>, Serializable {}

  private record Throwing(Failure failure) implements Task<String> {
    @Override
    public int shard() {
      return 0;
    }

    @Override
    public String run(TaskContext context) {
      throw failure.get();
    }
  }

  /** Returns how many bytes it read from the file to find the segment's row. */
  private record LookUp(Segment segment) implements Task<Long> {
    static final byte[] ROW = {0, 0, 1};

    @Override
    public int shard() {
      return 0;
    }

    @Override
    public Long run(TaskContext context) {
      try (SegmentReader reader = new SegmentReader(context.files(), context.lookupCache())) {
        assertThat(reader.set(List.of(segment)).weightOf(ROW, ROW.length)).isEqualTo(7);
        return reader.bytesRead();
      }
    }
  }

  private record Endless() implements Task<String> {
    @Override
    public int shard() {
      return 1;
    }

    @Override
    public String run(TaskContext context) {
      try {
        new CountDownLatch(1).await();
        return "never";
      } catch (InterruptedException e) {
        throw new DeltaForgeException(ErrorCode.USER_CODE, "interrupted", e);
      }
    }
  }

  private static final class JobsOwn extends RuntimeException {
    final Object notSerializable = new Object();

    JobsOwn() {
      super("no such page");
    }
  }

  @ParameterizedTest(name = "byte {0}")
  @ValueSource(ints = {0, 2, 9, 30, 500})
  void aDamagedShuffleFileIsMadeAgain(int damagedByte) throws Exception {
    start();
    try (SyntheticWorkflow synthetic = new SyntheticWorkflow(runner, 1, new Load(20, 200))) {
      synthetic.run(0, 1);
      File data =
          SparkEnv.get()
              .blockManager()
              .diskBlockManager()
              .getAllFiles()
              .find(file -> file.getName().endsWith(".data"))
              .get();
      byte[] bytes = Files.readAllBytes(data.toPath());
      bytes[damagedByte] ^= 0x40;
      Files.write(data.toPath(), bytes);

      synthetic.run(1);

      assertThat(synthetic.counts().retried()).isPositive();
    }
  }

  @ParameterizedTest(name = "vanishes={0}")
  @ValueSource(booleans = {false, true})
  void theJobIsBlamedOnlyIfItsTaskGotAllBlocks(boolean vanishes) {
    start();
    try (Workflow workflow = runner.open(SyntheticWorkflow.NO_JOB, 1)) {
      workflow.run(new Stage<>(0, "send", List.of(1), List.of(new Unsteady(0, false))));
      if (vanishes) {
        // Spark does not fetch what it takes to be empty.
        var tracker = (MapOutputTrackerMaster) SparkEnv.get().mapOutputTracker();
        MapStatus sent = tracker.shuffleStatuses().apply(0).mapStatuses()[0];
        tracker.registerMapOutput(
            0, 0, MapStatus.apply(sent.location(), new long[64], sent.mapId(), 0));
      }
      Throwing task = new Throwing(() -> new DeltaForgeException(ErrorCode.USER_CODE, "No row."));

      assertThatThrownBy(() -> workflow.run(new Stage<>(1, "read", List.of(), List.of(task))))
          .hasFieldOrPropertyWithValue(
              "code", vanishes ? ErrorCode.UNAVAILABLE : ErrorCode.USER_CODE);
    }
  }

  @ParameterizedTest(name = "differently={0}")
  @ValueSource(booleans = {false, true})
  void aWorkflowNoticesThatLostOutputWasMadeDifferently(boolean differently) {
    start();
    try (Workflow workflow = runner.open(SyntheticWorkflow.NO_JOB, 1)) {
      workflow.run(new Stage<>(0, "send", List.of(1), List.of(new Unsteady(0, differently))));
      ((MapOutputTrackerMaster) SparkEnv.get().mapOutputTracker())
          .unregisterAllMapAndMergeOutput(0);
      workflow.run(new Stage<>(1, "read", List.of(), List.of(new Senders(0))));

      assertThat(workflow.attemptsDiffered()).isEqualTo(differently);
    }
  }

  @Test
  void noStageEndsWhileAnExecutorOfAnotherReleaseIsThere() {
    start();
    try (Workflow workflow = runner.open(SyntheticWorkflow.NO_JOB, 1)) {
      workflow.run(new Stage<>(0, "first", List.of(), List.of(new Senders(0))));
      DriverSide.current().registry().hasRelease("driver", "1" + Release.OWN);
      workflow.run(new Stage<>(1, "beside one that fits", List.of(), List.of(new Senders(0))));
      DriverSide.current().registry().hasRelease("driver", "0.0.1");

      assertThatThrownBy(
              () -> workflow.run(new Stage<>(2, "next", List.of(), List.of(new Senders(0)))))
          .hasMessageContaining("runs DeltaForge 0.0.1");
    }
  }

  private record Said(Long summaryOfSent) implements Workflow.Sender, Serializable {}

  private record Unsteady(int shard, boolean differs) implements Task<Said> {
    @Override
    public Said run(TaskContext context) {
      long sent = differs ? org.apache.spark.TaskContext.get().taskAttemptId() : 0;
      context.send(1, 0, new byte[] {(byte) sent});
      return new Said(sent);
    }
  }
}
