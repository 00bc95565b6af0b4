package dev.deltaforge.testkit.engine;

import static dev.deltaforge.testkit.engine.Scoring.gone;
import static dev.deltaforge.testkit.engine.Scoring.note;
import static dev.deltaforge.testkit.engine.Scoring.notes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.Rows;
import dev.deltaforge.api.costly.CostlyMap;
import dev.deltaforge.engine.Engine;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.state.SetNames.AnswerSets;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.lifecycle.Lifecycle;
import dev.deltaforge.lifecycle.quarantine.PoisonPolicy;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.faults.Disk;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.model.State;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import dev.deltaforge.testkit.engine.NondeterministicService.Reply;
import dev.deltaforge.testkit.engine.Scoring.Scored;
import dev.deltaforge.testkit.engine.Scoring.Word;
import dev.deltaforge.zset.BlockCache;
import dev.deltaforge.zset.io.FileIO;
import dev.deltaforge.zset.io.NewFile;
import dev.deltaforge.zset.io.OpenFile;
import java.io.IOException;
import java.io.Serializable;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
class CostlyMapsTest {
  private final NondeterministicService service = new NondeterministicService();
  private final CostlyMap<String, Reply> map = Scoring.mapOf(service);
  @TempDir Path folder;
  private Store store;
  private JobDriver driver;

  @AfterEach
  void close() {
    driver.close();
  }

  @Test
  void eachDistinctValueIsAskedForOnceAndNeverAgain() {
    start(new Scoring(map));
    assertThat(publish(note(1, "a b a"), note(2, "b c"))).containsExactlyInAnyOrder("a", "b", "c");
    Map<String, Reply> first = answers();

    assertThat(publish(note(1, "a b d"), note(3, "c"))).containsExactly("d");
    assertThat(publish(gone(1))).isEmpty();
    assertThat(publish(note(4, "a"))).isEmpty();
    assertThat(driver.run(Mode.FULL).records()).isEqualTo(3);
    for (long version = 1; version <= 5; version++) {
      assertThat(driver.engine().verify(driver.job(), version).ok()).isTrue();
    }

    assertThat(service.takeAsked()).isEmpty();
    assertThat(answers()).isEqualTo(first);
  }

  @Test
  void theRetryOfATaskThatCannotSaveItsAnswersMakesNoCall() {
    store = Drivers.newStore(folder, 7);
    FileIO withoutFolder =
        new FileIO() {
          @Override
          public NewFile create(String path) {
            throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "No folder for " + path);
          }

          @Override
          public OpenFile open(String path) {
            return store.storage().open(path);
          }
        };
    var retrying =
        new InterceptingRunner.Interceptor() {
          @Override
          public <R extends Serializable> R attempt(int stage, Task<R> task, TaskContext context) {
            InvocationHandler retry =
                (proxy, method, arguments) ->
                    method.getName().equals("files")
                        ? withoutFolder
                        : method.invoke(context, arguments);
            Object changed =
                Proxy.newProxyInstance(
                    TaskContext.class.getClassLoader(), new Class<?>[] {TaskContext.class}, retry);
            return task.run(task.hasExternalEffects() ? (TaskContext) changed : context);
          }
        };
    driver = new JobDriver(new Scoring(map), store, new InterceptingRunner(runner(1), retrying));

    assertThatThrownBy(() -> publish(note(1, "a b"))).hasMessageContaining("No folder");
    assertThat(service.takeAsked()).containsExactlyInAnyOrder("a", "b");
  }

  @Test
  void explainCountsTheAnswersOnce() {
    start(new Scoring(map));
    assertThat(publish(note(1, "a b"))).hasSize(2);

    Drivers.checkExplainedBytes(driver, store);
  }

  @Test
  void aRollbackBringsBackTheAnswersOfItsVersion() {
    start(new Scoring(map));
    publish(notes("old", 50));
    Map<String, Reply> old = answers();
    for (int round = 0; round < 4; round++) {
      publish(notes("new" + round, 50));
      store.clean(10);
    }

    driver.rollBack(1);
    driver.run();

    assertThat(service.takeAsked()).isEmpty();
    assertThat(answers()).isEqualTo(old);
  }

  @Test
  void answersAreDeletedOnceNoKeptVersionUsesThemUnlessTheyAreUsedAgain() {
    start(new Scoring(map));
    publish(notes("old", 50));
    publish(notes("new", 50));
    publish(gone(99));
    assertThat(publish(note(99, "old7"))).isEmpty();
    publish(gone(99));
    assertThat(savedAnswers()).isEqualTo(100);

    store.clean(2);
    publish(gone(99));

    assertThat(savedAnswers()).isEqualTo(51);
    driver.rollBack(4);
    assertThat(publish(note(98, "old8"))).containsExactly("old8");
  }

  @Test
  void aBackupHasTheAnswersAndDerivedStateCanBeLost() {
    start(new Scoring(map));
    publish(notes("w", 50));
    Map<String, Reply> before = answers();
    LocalStorage copy = new LocalStorage(folder.resolve("backup"));
    store.copyTo(copy);
    copy.delete(List.of(Folders.STATE));
    store = Store.open(copy);
    driver.restart(store, runner(3));

    driver.submit("notes", List.of(note(0, "w0 fresh")));
    assertThat(driver.run().reason()).contains("damaged");

    assertThat(service.takeAsked()).containsExactly("fresh");
    assertThat(answers()).containsAllEntriesOf(before);
    driver.checkAgainstRerun();
  }

  @Test
  void lostAnswersStopTheRunAndAreNotAskedForAgain() throws IOException {
    start(new Scoring(map));
    publish(notes("w", 50));
    State state = store.state(1);
    String file = state.segments(AnswerSets.in(state).get(0)).get(0).file();
    assertThat(Folders.isDerived(file)).isFalse();
    Files.delete(folder.resolve("store").resolve(file));

    assertThatThrownBy(() -> driver.run(Mode.FULL))
        .isInstanceOf(DamagedFileException.class)
        .hasMessageContaining(file);
    assertThatThrownBy(() -> store.copyTo(new LocalStorage(folder.resolve("backup"))))
        .hasMessageContaining(file);
    assertThat(service.takeAsked()).isEmpty();
  }

  @Test
  void anOutageFailsTheRunQuarantinesNothingAndWastesNoCall() {
    start(new Scoring(map));
    driver.submit("notes", notes("w", 200));
    List<String> asked = new ArrayList<>();
    try (Runner runner = runner(3)) {
      Engine quarantining = Lifecycle.engine(store, runner, new PoisonPolicy(1000));
      for (int outage = 0; outage < 3; outage++) {
        service.failAfter(7);
        assertThatThrownBy(() -> quarantining.run(driver.job(), Mode.AUTO))
            .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE)
            .hasMessageContainingAll("costly map 'score'", "503", "caused by", "model.example:443")
            .hasMessageFindingMatch("The call was for \\d+ values?\\. ");
        assertThat(asked.addAll(service.takeAsked())).isTrue();
        store.clean(1);
      }
    }
    assertThat(store.head().number()).isZero();
    assertThat(store.accepted()).isEqualTo(1);

    service.recover();
    asked.addAll(publish(gone(999)));

    assertThat(asked).hasSize(200).doesNotHaveDuplicates();
    assertThat(uncommittedAnswerFiles()).isNotEmpty();
    publish(gone(0));
    assertThat(uncommittedAnswerFiles()).isEmpty();
  }

  @Test
  void aRunThatStartsAgainAfterAQuarantineKeepsItsAnswers() {
    start(
        pipeline -> {
          Rows<Word> words = Scoring.words(pipeline).filter(word -> 1 / (word.note() - 3) < 9);
          pipeline.output("scored", score(words), "note");
        });
    driver.submit("notes", notes("w", 50));
    AtomicBoolean overtaken = new AtomicBoolean();
    service.duringEachCall(
        () -> {
          if (!overtaken.getAndSet(true)) {
            driver.submit("notes", List.of(note(99, "late")));
          }
        });

    try (Runner runner = runner(3)) {
      Lifecycle.engine(store, runner, new PoisonPolicy(1)).run(driver.job(), Mode.AUTO);
    }

    assertThat(service.takeAsked()).hasSize(50).contains("late").doesNotHaveDuplicates();
    assertThat(answers()).hasSize(50);
  }

  @ParameterizedTest
  @ValueSource(strings = {".seg", "salvaged-answers"})
  void damageToTheAnswersOfAFailedRunCostsOnlyCalls(String ending) throws IOException {
    start(new Scoring(map));
    driver.submit("notes", notes("w", 200));
    service.failAfter(7);
    assertThatThrownBy(driver::run).hasMessageContaining("503");
    assertThat(service.takeAsked()).isNotEmpty();
    for (Path file : uncommittedAnswerFiles()) {
      if (file.toString().endsWith(ending)) {
        byte[] bytes = Files.readAllBytes(file);
        bytes[20] ^= 1;
        Files.write(file, bytes);
      }
    }

    service.recover();

    assertThat(publish(gone(999))).hasSize(200);
  }

  @Test
  void theAnswersOfARestoredStoresFailedRunOutlastItsFirstVersion() {
    try (Store original = Store.create(new LocalStorage(folder.resolve("original")), 7)) {
      original.copyTo(new LocalStorage(folder.resolve("store")));
    }
    store = Store.open(new LocalStorage(folder.resolve("store")));
    driver = new JobDriver(new Scoring(map), store, runner(3));
    driver.submit("notes", notes("w", 200));
    service.failAfter(7);
    assertThatThrownBy(driver::run).hasMessageContaining("503");

    assertThat(uncommittedAnswerFiles())
        .isNotEmpty()
        .allMatch(file -> Folders.numberIn(file.getParent().toString()) > store.numberAfter(0));
  }

  @Test
  void theAnswersOfAFailedRunAreKeptInABucketToo() {
    store = Store.create(Disk.bucket("test", 0).connect(), 7);
    driver = new JobDriver(new Scoring(map), store, runner(3));
    driver.submit("notes", notes("w", 200));
    service.failAfter(7);
    assertThatThrownBy(driver::run).hasMessageContaining("503");
    List<String> asked = new ArrayList<>(service.takeAsked());
    assertThat(asked).isNotEmpty();
    store.clean(1);

    service.recover();
    asked.addAll(publish(gone(999)));

    assertThat(asked).hasSize(200).doesNotHaveDuplicates();
  }

  @Test
  void aCallThatFailsOnceIsMadeAgain() {
    AtomicBoolean failed = new AtomicBoolean();
    service.duringEachCall(
        () -> {
          if (!failed.getAndSet(true)) {
            throw new IllegalStateException("429 Too Many Requests");
          }
        });
    start(new Scoring(map.attempts(2)));

    assertThat(publish(notes("w", 30))).hasSize(30);
  }

  @Test
  void aFunctionThatAnswersTooFewValuesOrNullIsBlamed() {
    AtomicBoolean nulls = new AtomicBoolean();
    CostlyMap.Batch<String, Reply> broken =
        values -> nulls.get() ? values.stream().map(v -> new Reply(null, 0)).toList() : List.of();
    start(new Scoring(CostlyMap.batched("score", String.class, Reply.class, 5, broken)));
    driver.submit("notes", List.of(note(1, "a")));

    for (int round = 0; round < 2; round++, nulls.set(true)) {
      assertThatThrownBy(driver::run)
          .hasFieldOrPropertyWithValue("code", ErrorCode.USER_CODE)
          .hasMessageContainingAll("cannot be saved", "[a]");
    }
  }

  @ParameterizedTest(name = "{0} calls, {1} shards")
  @CsvSource({"6, 1", "6, 3", "2, 7", "1, 3"})
  void callsAreBatchedAndUseTheirConcurrencyButNoMore(int concurrency, int shards) {
    CountDownLatch allUnderWay = new CountDownLatch(concurrency);
    service.duringEachCall(
        () -> {
          allUnderWay.countDown();
          try {
            allUnderWay.await();
            Thread.sleep(2);
          } catch (InterruptedException e) {
            throw new IllegalStateException(e);
          }
        });
    store = Drivers.newStore(folder, 21);
    driver = new JobDriver(new Scoring(map.concurrency(concurrency)), store, runner(shards));

    assertThat(publish(notes("w", 500))).hasSize(500);

    assertThat(service.mostUnderWay()).isEqualTo(concurrency);
    assertThat(service.largestBatch()).isEqualTo(5);
  }

  @Test
  void twoUsesOfOneMapShareItsAnswersEvenIfOneFeedsTheOther() {
    start(
        pipeline -> {
          Rows<Word> words = Scoring.words(pipeline);
          Rows<Scored> one = score(words);
          Rows<Scored> beside = score(words.filter(word -> word.note() > 1));
          Rows<Scored> after =
              score(one.map(Word.class, row -> new Word(9, row.word().substring(0, 1))));
          pipeline.output("scored", after.union(beside).union(one), "note");
        });

    assertThat(publish(note(1, "a ab"), note(2, "ab cd")))
        .containsExactlyInAnyOrder("a", "ab", "cd", "c");
    assertThat(publish(note(1, "c e"), note(3, "e"))).containsExactly("e");
    assertThat(answers()).containsOnlyKeys("a", "ab", "c", "cd", "e");
  }

  @Test
  void anotherVersionOfTheMapIsAskedAnewAndTheOldAnswersStayWhileTheirVersionsDo() {
    start(new Scoring(map.version("one")));
    publish(notes("w", 20));
    Map<String, Reply> first = answers();
    JobCode second = JobCode.of("second", new Scoring(map.version("two")));

    driver.engine().run(second, Mode.AUTO);
    assertThat(service.takeAsked()).hasSize(20);
    driver
        .engine()
        .run(JobCode.of("first again", new Scoring(map.version("one").concurrency(9))), Mode.AUTO);
    assertThat(service.takeAsked()).isEmpty();
    assertThat(answers()).isEqualTo(first);

    for (int round = 0; round < 2; round++) {
      assertThat(savedAnswers()).isEqualTo(40);
      driver.engine().run(second, Mode.FULL);
      store.clean(1);
    }
    assertThat(savedAnswers()).isEqualTo(20);
    assertThat(service.takeAsked()).isEmpty();
  }

  @Test
  void aJobThatDroppedItsLastCostlyMapKeepsTheAnswersOnlyWhileAKeptVersionUsesThem() {
    start(new Scoring(map));
    publish(notes("w", 20));
    JobCode plain =
        JobCode.of("plain", job -> job.output("words", Scoring.words(job), "note", "word"));

    for (int round = 0; round < 3; round++) {
      driver.engine().run(plain, Mode.FULL);
      assertThat(savedAnswers()).isEqualTo(20);
    }
    store.clean(1);
    driver.engine().run(plain, Mode.FULL);

    assertThat(savedAnswers()).isZero();
  }

  @Test
  void verifyMakesNoCallEvenForAValueThatHasNoAnswer() {
    AtomicInteger drift = new AtomicInteger();
    start(
        pipeline ->
            pipeline.output(
                "scored",
                score(Scoring.words(pipeline).map(Word.class, w -> new Word(1, w.word() + drift))),
                "note"));
    publish(note(1, "a"));
    drift.incrementAndGet();

    assertThatThrownBy(() -> driver.engine().verify(driver.job(), 1))
        .hasFieldOrPropertyWithValue("code", ErrorCode.NON_DETERMINISTIC);
    assertThat(service.takeAsked()).isEmpty();
  }

  private Rows<Scored> score(Rows<Word> words) {
    return words.costlyMap(
        map,
        Word::word,
        Scored.class,
        (word, reply) -> new Scored(word.note(), word.word(), reply));
  }

  private void start(Job job) {
    store = Drivers.newStore(folder, 7);
    driver = new JobDriver(job, store, runner(3));
  }

  private Runner runner(int shards) {
    return new ShardsBySize(
        new ThreadRunner(
            store.storage(), 8, 8 << 20, new BlockCache(BlockCache.defaultBudgetBytes())),
        bytes -> shards);
  }

  private List<String> publish(Change... changes) {
    return publish(List.of(changes));
  }

  /** Returns the values that were asked for. */
  private List<String> publish(List<Change> changes) {
    driver.submit("notes", changes);
    driver.run();
    driver.checkAgainstRerun();
    return service.takeAsked();
  }

  private Map<String, Reply> answers() {
    return Scoring.answersIn(driver, service);
  }

  private long savedAnswers() {
    State state = store.state(store.head().number());
    return AnswerSets.in(state).stream().mapToLong(set -> state.digest(set).rows()).sum();
  }

  private List<Path> uncommittedAnswerFiles() {
    try (Stream<Path> files = Files.walk(folder.resolve("store").resolve(Folders.STATE))) {
      return files.filter(file -> file.getFileName().toString().contains("answers")).toList();
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }
}
