package dev.deltaforge.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.Rows;
import dev.deltaforge.api.costly.CostlyMap;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.Engine;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.watch.JobHooks;
import dev.deltaforge.engine.watch.TaskMonitor;
import dev.deltaforge.lifecycle.Lifecycle;
import dev.deltaforge.lifecycle.deploy.Cutover;
import dev.deltaforge.lifecycle.quarantine.PoisonPolicy;
import dev.deltaforge.lifecycle.quarantine.Quarantines;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Progress;
import dev.deltaforge.protocol.QuarantineList;
import dev.deltaforge.protocol.QuarantineRequest;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Operation;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * When a run quarantines records by itself, and how it gets past a record that it cannot retract.
 */
class QuarantineTest {
  private static final long BAD = -1;

  record Item(long id, long value) {}

  @TempDir Path folder;
  private Store store;
  private Runner runner;
  private JobDriver driver;

  /** Sees each record before it is mapped. Records with a negative value always fail. */
  private volatile UnaryOperator<Item> onMap = item -> item;

  private volatile boolean reducerFails;
  private final AtomicLong landedDuringAttempts = new AtomicLong();

  @BeforeEach
  void publishTwentyRecords() {
    store = Drivers.newStore(folder, 4);
    runner = new ThreadRunner(store.storage(), 2);
    driver = new JobDriver(this::define, store, runner);
    upsert(0, 20, 1);
    driver.run();
  }

  @AfterEach
  void close() {
    driver.close();
  }

  @Test
  void aRunQuarantinesFailedRecordsWithVisibleBatchesAndGoesOn() {
    upsert(19, 21, BAD);
    upsert(0, 1, 5);

    RunReport report = runWithLimit(2);

    assertThat(report.mode()).isEqualTo(Mode.INCREMENTAL);
    assertThat(report.quarantinedRecords()).isEqualTo(2);
    assertThat(report.records()).isEqualTo(19);
    assertThat(report.inputVersion()).isEqualTo(store.accepted()).isEqualTo(5);
    assertThat(store.batches(3, 5)).extracting(Batch::kind).containsOnly(Batch.Kind.QUARANTINE);
    assertThat(store.batches(3, 5))
        .as("what `batches` tells the kind by")
        .allMatch(batch -> batch.content().startsWith("quarantine-"));
    assertThat(listed()).allSatisfy(entry -> assertThat(entry.reason()).contains("poison"));
    assertThatTheLogNamesWhatIsQuarantined();
    assertThat(sum()).isEqualTo(18 + 5);
    assertThat(driver.engine().verify(driver.job(), 2).ok()).isTrue();
  }

  @Test
  void theSameBadRecordIsNotMappedAgainButAFixedOneIs() {
    upsert(20, 21, BAD);
    runWithLimit(1);

    upsert(20, 21, BAD);
    assertThat(driver.run().changedRecords()).isZero();
    assertThat(listed()).hasSize(1);

    upsert(20, 21, 7);
    assertThat(driver.run().quarantinedRecords()).isZero();
    assertThat(sum()).isEqualTo(27);
  }

  @Test
  void aboveTheLimitNothingIsQuarantinedHoweverOftenTheRunIsTried() {
    upsert(20, 24, BAD);

    for (int leader = 0; leader < 3; leader++) {
      assertThatThrownBy(() -> runWithLimit(3)).hasMessageContaining("more than 3 records");
    }

    assertThat(store.accepted()).isEqualTo(2);
    assertThat(runWithLimit(4).quarantinedRecords()).isEqualTo(4);
  }

  @Test
  void theLimitCountsWhatEarlierRunsQuarantined() {
    upsert(0, 2, BAD);
    runWithLimit(2);
    upsert(2, 3, BAD);

    assertThatThrownBy(() -> runWithLimit(2)).hasMessageContaining("more than 2 records");
  }

  @Test
  void noLimitLetsMostOfAnInputBeQuarantined() {
    upsert(0, 11, BAD);

    assertThatThrownBy(() -> runWithLimit(1000)).hasMessageContaining("more than half");
    assertThat(store.accepted()).isEqualTo(2);
  }

  @Test
  void newCodeReducersAndVerifyQuarantineNothing() {
    onMap = item -> item.id() == 3 ? new Item(3, BAD) : item;
    Engine engine = engineWithLimit(5);
    assertThatThrownBy(() -> engine.run(JobCode.of("newer", this::define), Mode.AUTO))
        .hasMessageContaining("poison");
    assertThatThrownBy(() -> engine.verify(driver.job(), 1)).hasMessageContaining("poison");

    reducerFails = true;
    upsert(20, 21, 1);
    assertThatThrownBy(() -> runWithLimit(5)).hasMessageContaining("the reducer");

    assertThat(store.accepted()).isEqualTo(2);
  }

  @Test
  void aRecordThatIsFixedDuringTheRunIsNotQuarantined() {
    upsert(20, 21, BAD);
    AtomicBoolean fixed = new AtomicBoolean();
    onMap =
        item -> {
          if (!fixed.getAndSet(true)) {
            upsert(20, 21, 7);
          }
          return item;
        };

    RunReport report = runWithLimit(5);

    assertThat(report.inputVersion()).isEqualTo(4);
    assertThat(report.quarantinedRecords()).isZero();
    assertThat(sum()).isEqualTo(27);
  }

  @Test
  void aRunThatWasOvertakenQuarantinesNothing() {
    upsert(20, 21, 7);
    AtomicBoolean overtaken = new AtomicBoolean();
    onMap =
        item -> {
          if (overtaken.getAndSet(true)) {
            return item;
          }
          try (Store other = Store.open(new LocalStorage(folder.resolve("store")));
              Runner its = new ThreadRunner(other.storage(), 1)) {
            Lifecycle.engine(other, its).run(driver.job(), Mode.INCREMENTAL);
          }
          return new Item(item.id(), BAD);
        };

    runWithLimit(5);

    assertThat(store.accepted()).isEqualTo(2);
    assertThat(sum()).isEqualTo(27);
  }

  @Test
  void aReasonMayBeCutInTheMiddleOfACharacter() {
    upsert(20, 22, 1);
    onMap =
        item -> {
          if (item.id() < 20) {
            return item;
          }
          throw new IllegalStateException("x".repeat((int) item.id()) + "\uD83D\uDE00".repeat(400));
        };

    assertThat(runWithLimit(5).quarantinedRecords()).isEqualTo(2);
    try (Store other = Store.open(new LocalStorage(folder.resolve("store")))) {
      assertThat(other.batches(2, 4)).hasSize(2);
    }
  }

  @Test
  void aFailedRetractionBecomesAFullRunThatKeepsTheNewRecord() {
    onMap = item -> item.equals(new Item(3, 1)) ? new Item(3, BAD) : item;
    upsert(3, 4, 9);

    RunReport report = runWithLimit(5);

    assertThat(report.reason()).contains("could not retract the record 3");
    assertThat(report.quarantinedRecords()).isZero();
    assertThat(sum()).isEqualTo(28);
  }

  @ParameterizedTest(name = "it now maps to the value {0}")
  @ValueSource(longs = {BAD, 2})
  void anOperatorCanRemoveARecordThatCannotBeRetracted(long value) {
    onMap = item -> item.id() == 3 ? new Item(3, value) : item;
    quarantine("3");

    assertThat(driver.run().mode()).isEqualTo(Mode.FULL);
    assertThat(listed()).hasSize(1);
    assertThat(sum()).isEqualTo(19);
  }

  @Test
  void aSnapshotGetsPastADamagedBatchOnceNoQuarantineDependsOnIt() throws IOException {
    quarantine("3");
    driver.run();
    upsert(0, 5, 2);
    String damaged = store.batches(2, 3).get(0).parts().get(0).index().file();
    Files.write(folder.resolve("store").resolve(damaged), new byte[8]);
    driver.submitSnapshot("items", items(0, 10, 1));
    Quarantines quarantines = new Quarantines(store, driver.job());

    // The unread batch has changed the record, so the snapshot brings it back as a live one.
    assertThatThrownBy(driver::run).hasMessageContaining(damaged).hasMessageContaining("release");
    assertThatThrownBy(() -> quarantines.release(QuarantineRequest.of("items", List.of("3"))))
        .hasMessageContaining(damaged);

    quarantines.releaseAll(QuarantineRequest.of("items", List.of()));
    quarantine("4");
    driver.run();

    assertThat(listed()).extracting(it -> it.key().get("id").asInt()).containsExactly(4);
    assertThat(sum()).isEqualTo(9);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theQuarantineOfARunThatDidNotPublishDoesNothing(boolean wasOvertaken) {
    upsert(20, 21, BAD);
    store.copyTo(new LocalStorage(folder.resolve("copy")));
    Batch late;
    try (Store copy = Store.open(new LocalStorage(folder.resolve("copy")));
        Runner its = new ThreadRunner(copy.storage(), 1)) {
      Lifecycle.engine(copy, its, new PoisonPolicy(1)).run(driver.job(), Mode.INCREMENTAL);
      late = copy.batches(2, 3).get(0);
    }
    onMap = item -> new Item(item.id(), Math.abs(item.value()));
    if (wasOvertaken) {
      driver.run();
    }
    try (var upload = store.upload()) {
      upload.accept(late);
    }

    JobCode job = wasOvertaken ? driver.job() : JobCode.of("fixed", this::define);
    RunReport report = driver.engine().run(job, Mode.AUTO);

    assertThat(report.inputVersion()).isEqualTo(3);
    assertThat(report.quarantinedRecords()).isZero();
    assertThat(report.records()).isEqualTo(21);
  }

  @Test
  void aRecordThatPaidForItsMapsSetUpIsNotQuarantined() {
    AtomicBoolean isSetUp = new AtomicBoolean();
    onMap =
        item -> {
          for (boolean spins = !isSetUp.getAndSet(true); spins || item.id() == 30; ) {
            TaskMonitor.current().check();
          }
          return item;
        };
    upsert(20, 25, 1);

    try (Runner hasty =
        new ThreadRunner(store.storage(), 1).withRecordBudget(Duration.ofSeconds(1))) {
      Engine engine = Lifecycle.engine(store, hasty, new PoisonPolicy(5));
      assertThat(engine.run(driver.job(), Mode.INCREMENTAL).records()).isEqualTo(25);

      upsert(29, 32, 1);
      assertThat(engine.run(driver.job(), Mode.INCREMENTAL).records()).isEqualTo(27);
    }
    assertThat(listed()).extracting(it -> it.key().get("id").asInt()).containsExactly(30);
    assertThat(sum()).isEqualTo(27);
  }

  @Test
  void aRecordUnderWhichAProcessDiedByChanceIsNotQuarantined() {
    AtomicBoolean hasDied = new AtomicBoolean();
    onMap =
        item -> {
          if (!hasDied.getAndSet(true)) {
            JobHooks.exit(137);
          }
          return item;
        };
    upsert(20, 21, 1);

    assertThat(runWithLimit(1).records()).isEqualTo(21);
    assertThat(store.accepted()).isEqualTo(2);
  }

  @Test
  void aHeapThatIsTooSmallForKeptRecordsTooQuarantinesNothing() {
    onMap =
        item -> {
          throw new OutOfMemoryError("Java heap space");
        };
    upsert(20, 21, 1);

    assertThatThrownBy(() -> runWithLimit(1)).hasMessageContaining("was mapped before");
    assertThat(store.accepted()).isEqualTo(2);
  }

  @Test
  void aFullRunQuarantinesForItsHeapOnlyWhatWasNeverMapped() {
    onMap =
        item -> {
          if (item.id() == 3) {
            throw new OutOfMemoryError("Java heap space");
          }
          return item;
        };
    Engine engine = engineWithLimit(1);

    assertThatThrownBy(() -> engine.run(driver.job(), Mode.FULL))
        .hasMessageContaining("was mapped before");
    assertThat(store.accepted()).isEqualTo(1);

    upsert(3, 4, 2);
    assertThat(engine.run(driver.job(), Mode.FULL).quarantinedRecords()).isEqualTo(1);
  }

  @Test
  void aRunThatFailsLeavesItsSuspectsToTheNext() {
    AtomicLong deaths = new AtomicLong();
    onMap =
        item -> {
          if (item.id() == 20) {
            deaths.incrementAndGet();
            JobHooks.exit(137);
          }
          return item;
        };
    upsert(20, 22, 1);
    Engine engine = engineWithLimit(1);
    reducerFails = true;
    assertThatThrownBy(() -> engine.run(driver.job(), Mode.INCREMENTAL))
        .hasMessageContaining("the reducer");
    long ofOneSearch = deaths.getAndSet(0);
    reducerFails = false;

    assertThat(engine.run(driver.job(), Mode.INCREMENTAL).quarantinedRecords()).isEqualTo(1);
    assertThat(deaths).as("only the second chance").hasValue(ofOneSearch);
  }

  @Test
  void aVersionHasItsQuarantinesThoughEachAttemptIsFollowedByAnotherPoisonRecord()
      throws InterruptedException {
    ExecutorService producer = Executors.newSingleThreadExecutor();
    onMap =
        item -> {
          if (item.value() < 0 && item.value() > -50) {
            uploadDuringAttempt(() -> upsert(20, 21, item.value() - 1), producer);
          }
          return item;
        };
    upsert(0, 1, 5);
    upsert(20, 21, BAD);

    RunReport report = runWithLimit(1);
    producer.shutdown();
    assertThat(producer.awaitTermination(1, TimeUnit.MINUTES)).isTrue();

    assertThat(landedDuringAttempts).hasPositiveValue();
    assertThat(store.accepted()).isLessThan(20);
    assertThat(report.quarantinedRecords()).isEqualTo(1);
    assertThat(sum()).isEqualTo(24);
    assertThat(store.batches(report.inputVersion(), store.accepted()))
        .noneMatch(batch -> batch.kind() == Batch.Kind.QUARANTINE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void soHasOneWhoseAttemptsAreFollowedByThoseOfAnotherProcess(boolean isOvertaken) {
    upsert(20, 21, BAD);
    Store other = Store.open(new LocalStorage(folder.resolve("store")));
    ExecutorService thread = Executors.newSingleThreadExecutor();
    try (JobDriver producer =
        new JobDriver(this::define, other, new ThreadRunner(other.storage(), 1))) {
      AtomicLong value = new AtomicLong(BAD);
      Runnable send = () -> producer.submit("items", items(20, 21, value.decrementAndGet()));
      onMap =
          item -> {
            if (isOvertaken && item.value() < 0) {
              uploadDuringAttempt(send, thread);
            }
            return item;
          };

      for (long version = 2; version < 5; version++) {
        RunReport report = runWithLimit(1);
        CompletableFuture.runAsync(send, thread).join();

        assertThat(landedDuringAttempts.getAndSet(0) > 0).isEqualTo(isOvertaken);
        assertThat(report.version()).isEqualTo(version);
        assertThat(report.quarantinedRecords()).isEqualTo(1);
        assertThat(store.version(version).batchIds()).last().asString().startsWith("quarantine-");
        assertThat(driver.engine().verify(driver.job(), version).ok()).isTrue();
        assertThatTheLogNamesWhatIsQuarantined();
      }
    } finally {
      thread.shutdown();
    }
    assertThat(sum()).isEqualTo(20);
  }

  /** Waits until the upload is accepted. Under a hold, it only gives it a chance to slip by. */
  private void uploadDuringAttempt(Runnable upload, ExecutorService producer) {
    CompletableFuture<Void> accepted = CompletableFuture.runAsync(upload, producer);
    if (areUploadsHeld()) {
      accepted.completeOnTimeout(null, 1, TimeUnit.SECONDS).join();
    } else {
      accepted.join();
      landedDuringAttempts.incrementAndGet();
    }
  }

  private boolean areUploadsHeld() {
    return store.storage().list("").stream().anyMatch(name -> name.startsWith("hold-"));
  }

  @Test
  void uploadsDoNotWaitForTheCostlyCallsOfABatchThatCameDuringTheRun() {
    List<String> calls = new CopyOnWriteArrayList<>();
    CostlyMap<Long, Long> twice =
        CostlyMap.of(
                "twice",
                Long.class,
                Long.class,
                (Long value) -> {
                  calls.add(value + (areUploadsHeld() ? " under a hold" : ""));
                  return 2 * value;
                })
            .version("1");
    Job job =
        pipeline ->
            pipeline.output(
                "twice",
                pipeline
                    .input(Input.of("items", Item.class, "id"))
                    .map(Item.class, this::map)
                    .costlyMap(twice, Item::value, Item.class, (it, n) -> new Item(it.id(), n)),
                "id");
    driver.close();
    store = Drivers.newStore(folder.resolve("costly"), 4);
    runner = new ThreadRunner(store.storage(), 2);
    driver = new JobDriver(job, store, runner);
    upsert(0, 20, 1);
    driver.run();
    upsert(20, 21, BAD);
    AtomicBoolean sent = new AtomicBoolean();
    onMap =
        item -> {
          if (!sent.getAndSet(true)) {
            upsert(21, 22, 7);
            upsert(22, 23, BAD);
          }
          return item;
        };

    assertThat(runWithLimit(5).quarantinedRecords()).isEqualTo(2);

    assertThat(calls).containsExactly("1", "7");
    assertThat(driver.rows("twice", Item.class)).hasSize(21).contains(new Item(21, 14));
    assertThatTheLogNamesWhatIsQuarantined();
  }

  @Test
  void norUntilTheEndOfItsSlowMaps() {
    upsert(20, 21, BAD);
    AtomicBoolean sent = new AtomicBoolean();
    CompletableFuture<Boolean> gotThrough = new CompletableFuture<>();
    AtomicBoolean reached = new AtomicBoolean();
    onMap =
        item -> {
          if (!sent.getAndSet(true)) {
            upsert(21, 22, 7);
            // The attempt that meets the poison record loads a model.
            new CompletableFuture<>().completeOnTimeout(null, 6, TimeUnit.SECONDS).join();
          } else if (item.value() == 7 && !reached.getAndSet(true)) {
            CompletableFuture.runAsync(() -> upsert(22, 23, 1), work -> new Thread(work).start())
                .thenRun(() -> gotThrough.complete(true));
            gotThrough.completeOnTimeout(false, 1, TimeUnit.MINUTES).join();
          }
          return item;
        };

    assertThat(runWithLimit(1).quarantinedRecords()).isEqualTo(1);

    assertThat(sum()).isEqualTo(27);
    assertThatTheLogNamesWhatIsQuarantined();
    assertThat(gotThrough).isCompletedWithValue(true);
  }

  @Test
  void theLogNamesEachPoisonRecordThatCameDuringTheRun() {
    upsert(20, 21, BAD);
    AtomicBoolean sent = new AtomicBoolean();
    onMap =
        item -> {
          if (!sent.getAndSet(true)) {
            upsert(21, 24, BAD);
          }
          return item;
        };

    assertThat(runWithLimit(5).quarantinedRecords()).isEqualTo(4);

    assertThatTheLogNamesWhatIsQuarantined();
    assertThat(store.storage().list("")).noneMatch(name -> name.startsWith("hold-"));
  }

  @Test
  void aRunThatIsOvertakenAgainAndAgainHoldsUploadsUntilItsEnd() {
    upsert(20, 21, BAD);
    AtomicLong newest = new AtomicLong(20);
    AtomicBoolean wasHeld = new AtomicBoolean();
    onMap =
        item -> {
          // A producer that is faster than the maps, and waits out every brief hold.
          if (store.storage().list("").stream().anyMatch(it -> it.startsWith("hold-15-"))) {
            wasHeld.set(true);
          } else if (item.id() == newest.get()) {
            upsert(newest.incrementAndGet(), newest.get() + 1, BAD);
          }
          return item;
        };

    assertThat(runWithLimit(9).quarantinedRecords()).isEqualTo(newest.get() - 19);

    assertThat(wasHeld).isTrue();
    assertThatTheLogNamesWhatIsQuarantined();
    assertThat(store.storage().list("")).noneMatch(name -> name.startsWith("hold-"));
  }

  @Test
  void aRunLiftsTheHoldOfOneThatDied() {
    upsert(20, 21, 1);
    store.holdOnUploads().place(Duration.ofDays(1));

    runWithLimit(1);

    assertThat(store.storage().list("")).noneMatch(name -> name.startsWith("hold-"));
  }

  private void assertThatTheLogNamesWhatIsQuarantined() {
    List<Batch> log = store.batches(0, store.head().inputVersion());
    for (QuarantineList.Entry entry : listed()) {
      Batch batch = log.stream().filter(it -> it.id().equals(entry.batch())).findAny().get();
      assertThat(((Operation.Quarantine) batch.operation()).records())
          .extracting(Operation.Revision::fingerprint)
          .containsExactly(entry.fingerprint());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRunThatFailsAfterItsBatchWasAcceptedQuarantinesNothing(boolean isDeployed) {
    upsert(20, 21, BAD);
    AtomicBoolean sent = new AtomicBoolean();
    onMap =
        item -> {
          if (!sent.getAndSet(true)) {
            upsert(21, 23, BAD);
          }
          return item;
        };
    assertThatThrownBy(() -> runWithLimit(2)).hasMessageContaining("No record was quarantined");
    assertThat(store.batches(3, 4).get(0).kind()).isEqualTo(Batch.Kind.QUARANTINE);

    onMap = item -> new Item(item.id(), Math.abs(item.value()));
    RunReport report =
        isDeployed
            ? new Cutover(store, driver.engine(), runner, runner)
                .to(
                    new Cutover.Request(
                        JobCode.of("fixed", this::define),
                        Mode.AUTO,
                        true,
                        () -> {},
                        () -> 0,
                        held -> false),
                    Progress.IGNORED)
            : runWithLimit(2);

    assertThat(report.inputVersion()).isEqualTo(6);
    assertThat(report.quarantinedRecords()).isZero();
    assertThat(report.records()).isEqualTo(23);
  }

  @Test
  void theQuarantineOfADroppedInputDoesNotCountTowardsTheLimit() {
    Job both =
        pipeline -> {
          define(pipeline);
          pipeline.output("old", pipeline.input(Input.of("old", Item.class, "id")), "id");
        };
    JobDriver before = new JobDriver(both, store, runner);
    before.submit("old", items(0, 3, 1));
    JobCode job = JobCode.of("both", both);
    new Quarantines(store, job).quarantine(QuarantineRequest.of("old", List.of("1")));
    assertThat(driver.engine().run(job, Mode.AUTO).quarantinedRecords()).isEqualTo(1);
    assertThat(driver.engine().run(driver.job(), Mode.AUTO).quarantinedRecords()).isZero();
    upsert(20, 21, BAD);

    assertThat(runWithLimit(1).quarantinedRecords()).isEqualTo(1);
  }

  @Test
  void theBodyOutlivesCleanUpNewCodeAndABackup() {
    upsert(20, 21, BAD);
    runWithLimit(1);
    JobCode tolerant = JobCode.of("tolerant", this::define);
    onMap = item -> new Item(item.id(), Math.abs(item.value()));
    driver.engine().run(tolerant, Mode.AUTO);
    store.clean(1);
    store.copyTo(new LocalStorage(folder.resolve("copy")));

    store = Store.open(new LocalStorage(folder.resolve("copy")));
    driver.restart(store, new ThreadRunner(store.storage(), 2));
    new Quarantines(store, tolerant).releaseAll(QuarantineRequest.of("items", List.of()));

    assertThat(driver.engine().run(tolerant, Mode.INCREMENTAL).changedRecords()).isEqualTo(1);
    assertThat(sum()).isEqualTo(21);
  }

  /** Under a long backlog a client can time out, and its repeat must not take as long again. */
  @Test
  void aRepeatedRequestReadsNoPendingBatch() {
    upsert(0, 5, 2);
    Quarantines quarantines = new Quarantines(store, driver.job());
    QuarantineRequest request = QuarantineRequest.of("items", List.of("3"));
    quarantines.quarantine(request);
    Batch pending = store.batches(1, 2).get(0);
    store.storage().delete(List.of(pending.parts().get(0).index().file()));

    assertThat(quarantines.quarantine(request).duplicate()).isTrue();
  }

  @Test
  void aRecordOutlastsARollbackASnapshotAndItsReleaseInOneRun() {
    quarantine("3");
    driver.run();
    upsert(3, 4, 5);
    driver.run();
    store.rollBack("back", 2, true);
    driver.submitSnapshot("items", items(0, 20, 1));
    new Quarantines(store, driver.job()).release(QuarantineRequest.of("items", List.of("3")));

    assertThat(driver.run().records()).isEqualTo(20);

    assertThat(sum()).isEqualTo(20);
    assertThat(listed()).isEmpty();
  }

  private void define(Pipeline pipeline) {
    Rows<Item> sum =
        pipeline
            .input(Input.of("items", Item.class, "id"))
            .map(Item.class, this::map)
            .groupBy(Long.class, item -> 0L)
            .reduceWhole("sum", Item.class, this::reduce);
    pipeline.output("sum", sum, "id");
  }

  private Item map(Item item) {
    Item mapped = onMap.apply(item);
    if (mapped.value() < 0) {
      throw new IllegalStateException("poison");
    }
    return mapped;
  }

  private void reduce(Long key, Iterable<Item> items, Consumer<Item> out) {
    if (reducerFails) {
      throw new IllegalStateException("the reducer");
    }
    out.accept(
        new Item(
            key, StreamSupport.stream(items.spliterator(), false).mapToLong(Item::value).sum()));
  }

  /** Runs on a new engine, as a restarted server or a new leader would. */
  private RunReport runWithLimit(int limit) {
    return engineWithLimit(limit).run(driver.job(), Mode.INCREMENTAL);
  }

  private Engine engineWithLimit(int limit) {
    return Lifecycle.engine(store, runner, new PoisonPolicy(limit));
  }

  private void quarantine(String key) {
    new Quarantines(store, driver.job()).quarantine(QuarantineRequest.of("items", List.of(key)));
  }

  private List<QuarantineList.Entry> listed() {
    return new Quarantines(store, driver.job()).list(Optional.empty(), 100).records();
  }

  private long sum() {
    return driver.rows("sum", Item.class).get(0).value();
  }

  private void upsert(long from, long to, long value) {
    driver.submit("items", items(from, to, value));
  }

  private static List<Change> items(long from, long to, long value) {
    return LongStream.range(from, to).mapToObj(id -> Change.upsert(new Item(id, value))).toList();
  }
}
