package dev.deltaforge.testkit.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.deltaforge.engine.Engine;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.scan.Split;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.formats.export.Exporter;
import dev.deltaforge.lifecycle.Lifecycle;
import dev.deltaforge.protocol.Format;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.store.Retention;
import dev.deltaforge.store.RetentionOptions;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.faults.Intercepted;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Table;
import dev.deltaforge.store.read.TableReader;
import dev.deltaforge.store.read.TableReader.RowQuery;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import dev.deltaforge.zset.Segment;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.Serializable;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Old versions answer as they did when they were new, after clean-up has freed their files. */
class KeptVersionsTest {
  @TempDir Path folder;

  static LongStream seeds() {
    return Drivers.withSemiJoinsAnywhere(Drivers.seeds(8), 4);
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("seeds")
  void everyKeptVersionReadsVerifiesAndRollsBack(long seed) throws IOException {
    Random random = new Random(~seed);
    Map<Long, List<String>> answers = new HashMap<>();
    try (JobDriver driver = Drivers.anyThresholds(new RandomJob(seed), folder, random);
        Store store = Store.open(new LocalStorage(folder.resolve("store")));
        TableReader tables = new TableReader(store)) {
      for (long head = 1; head <= 16; head++) {
        if (head > 2 && random.nextInt(5) == 0) {
          driver.rollBack(random.nextLong(Math.max(1, store.kept().oldest()), head));
        }
        RandomPipelinesTest.submitSome(driver, random);
        driver.run(head == 1 || random.nextInt(10) == 0 ? Mode.FULL : Mode.INCREMENTAL);
        driver.checkAgainstRerun();
        answers.put(head, answersOf(store, tables, head));
        driver.engine().prepare(driver.job());
        store.clean(12);
      }

      assertThat(LongStream.range(5, 16)).anyMatch(old -> store.kept().baseOf(old) > old);
      for (long old = 5; old <= 16; old++) {
        assertThat(answersOf(store, tables, old)).isEqualTo(answers.get(old));
        assertThat(driver.engine().verify(driver.job(), old).damage()).isEmpty();
      }
    }
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("seeds")
  void everyKeptVersionIsMendedAfterAFileOfItsTablesIsLost(long seed) throws IOException {
    Random random = new Random(~seed);
    Map<Long, List<String>> answers = new HashMap<>();
    try (JobDriver driver = Drivers.anyThresholds(new RandomJob(seed), folder, random);
        Store store = Store.open(new LocalStorage(folder.resolve("store")));
        TableReader tables = new TableReader(store)) {
      for (long head = 1; head <= 12; head++) {
        RandomPipelinesTest.submitSome(driver, random);
        driver.run(head == 1 ? Mode.FULL : Mode.INCREMENTAL);
        answers.put(head, answersOf(store, tables, head));
        driver.engine().prepare(driver.job());
        store.clean(48);
      }
      long hit = random.nextLong(5, 13);
      List<String> files =
          store.version(hit).tables().stream()
              .map(table -> store.kept().table(hit, table.name()))
              .flatMap(it -> Stream.concat(it.added().stream(), it.subtracted().stream()))
              .map(Segment::file)
              .toList();
      assumeFalse(files.isEmpty(), "the tables are empty");
      store.storage().delete(List.of(files.get(random.nextInt(files.size()))));
      RandomPipelinesTest.submitSome(driver, random);
      driver.run(Mode.FULL);

      driver.engine().mendBefore(13, version -> driver.job());

      store.clean(9);
      try (TableReader uncached = new TableReader(store)) {
        for (long old = 5; old <= 12; old++) {
          assertThat(answersOf(store, uncached, old)).isEqualTo(answers.get(old));
          assertThat(driver.engine().verify(driver.job(), old).damage()).isEmpty();
        }
      }
      assertThat(store.storage().list("state/mended")).isNotEmpty();
      store.clean(1);
      assertThat(store.storage().list("state/mended")).isEmpty();
    }
  }

  /** This seed's semi joins let no row pass. */
  @Test
  void soDoesEveryVersionOfAJobWhoseTablesAreEmpty() throws IOException {
    everyKeptVersionReadsVerifiesAndRollsBack(RandomJob.SEMI_JOINS_ANYWHERE + 18);
  }

  /** The jobs share their inputs, and have tables of the same names with other rows. */
  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("seeds")
  void versionsOfEarlierJobsKeepTheirTables(long seed) throws IOException {
    Random random = new Random(seed);
    Map<Long, List<String>> answers = new HashMap<>();
    try (JobDriver driver = Drivers.anyThresholds(new RandomJob(seed), folder, random);
        Store store = Store.open(new LocalStorage(folder.resolve("store")));
        TableReader tables = new TableReader(store)) {
      for (long head = 1; head <= 12; head++) {
        JobCode job = JobCode.of("job " + head / 4, new RandomJob(seed + head / 4));
        RandomPipelinesTest.submitSome(driver, random);
        driver.engine().run(job, Mode.INCREMENTAL);
        answers.put(head, answersOf(store, tables, head));
        driver.engine().prepare(job);
        store.clean(48);
      }

      assertThat(LongStream.range(1, 12)).anyMatch(old -> store.kept().baseOf(old) > old);
      try (TableReader uncached = new TableReader(store)) {
        for (long old = 1; old <= 12; old++) {
          assertThat(answersOf(store, uncached, old)).isEqualTo(answers.get(old));
        }
      }
    }
  }

  @Test
  void aVersionOfAnEarlierJobIsMendedWithThatJob() throws IOException {
    Store store = Drivers.newStore(folder, 4);
    try (JobDriver driver =
            new JobDriver(
                new Pages(new AtomicLong()), store, new ThreadRunner(store.storage(), 1));
        TableReader tables = new TableReader(store);
        TableReader uncached = new TableReader(store)) {
      JobCode later = JobCode.of("later", new Pages(new AtomicLong()));
      driver.submit("pages", Pages.range(0, 20, Change::upsert));
      driver.run(Mode.FULL);
      List<String> answers = answersOf(store, tables, 1);
      driver.engine().run(later, Mode.FULL);
      store.storage().delete(store.state(1).files().stream().filter(Folders::isDerived).toList());

      driver.engine().mendBefore(2, version -> version.number() == 1 ? driver.job() : later);

      assertThat(answersOf(store, uncached, 1)).isEqualTo(answers);
    }
  }

  @Test
  void oneMendedVersionServesThoseThatCleanUpHasNotSeenYet() throws IOException {
    Store store = Drivers.newStore(folder, 4);
    try (JobDriver driver =
            new JobDriver(
                new Pages(new AtomicLong()), store, new ThreadRunner(store.storage(), 1));
        TableReader tables = new TableReader(store);
        TableReader uncached = new TableReader(store)) {
      for (int version = 1; version <= 4; version++) {
        driver.submit("pages", Pages.range(20 * version, 20 * version + 20, Change::upsert));
        driver.run(version == 1 ? Mode.FULL : Mode.INCREMENTAL);
      }
      List<String> answers = answersOf(store, tables, 1);
      store.storage().delete(store.state(1).files().stream().filter(Folders::isDerived).toList());
      driver.run(Mode.FULL);

      driver.engine().mendBefore(5, version -> driver.job());

      assertThat(answersOf(store, uncached, 1)).isEqualTo(answers);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4, 8, 12, 16, 24})
  void aCleanUpOfOlderVersionsDoesNotEndTheMending(int atCall) throws IOException {
    Store others = Drivers.newStore(folder, 4);
    AtomicLong callsLeft = new AtomicLong(Long.MAX_VALUE);
    Storage hooked =
        Intercepted.storage(
            (proxy, method, arguments) -> {
              if (callsLeft.decrementAndGet() == 0) {
                others.clean(2);
              }
              try {
                return method.invoke(others.storage(), arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
    try (JobDriver driver =
            new JobDriver(
                new Pages(new AtomicLong()),
                Store.open(hooked),
                new ThreadRunner(others.storage(), 1));
        TableReader tables = new TableReader(others);
        TableReader uncached = new TableReader(others)) {
      for (int version = 1; version <= 4; version++) {
        driver.submit("pages", Pages.range(0, 20 * version, Change::upsert));
        driver.run(Mode.FULL);
      }
      List<String> answers = answersOf(others, tables, 3);
      others.storage().delete(others.state(3).files().stream().filter(Folders::isDerived).toList());
      callsLeft.set(atCall);

      driver.engine().mendBefore(4, version -> driver.job());

      assertThat(others.kept().oldest()).isEqualTo(3);
      assertThat(answersOf(others, uncached, 3)).isEqualTo(answers);
    }
  }

  @Test
  void theCheckOfOlderVersionsReadsEachAFewTimes() {
    int versions = 300;
    Store plain = Drivers.newStore(folder, 1);
    AtomicLong calls = new AtomicLong();
    Storage counted =
        Intercepted.storage(
            (proxy, method, arguments) -> {
              calls.incrementAndGet();
              try {
                return method.invoke(plain.storage(), arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
    try (JobDriver driver =
        new JobDriver(
            new Pages(new AtomicLong()),
            Store.open(counted),
            new ThreadRunner(plain.storage(), 1))) {
      for (int version = 1; version <= versions; version++) {
        driver.submit("pages", Pages.range(version, version + 1, Change::upsert));
        driver.run(version == 1 ? Mode.FULL : Mode.INCREMENTAL);
      }
      plain.clean(RetentionOptions.of(new Retention(2, Duration.ofDays(1))));
      driver.run(Mode.FULL);
      calls.set(0);

      driver.engine().mendBefore(versions + 1, version -> driver.job());

      assertThat(calls).hasValueBetween(versions, 20L * versions);
    }
  }

  @Test
  void mendedTablesOfAnotherHistoryAreIgnored() {
    Store store = Drivers.newStore(folder, 4);
    try (JobDriver driver =
        new JobDriver(new Pages(new AtomicLong()), store, new ThreadRunner(store.storage(), 1))) {
      for (int version = 1; version <= 2; version++) {
        driver.submit("pages", Pages.range(0, 20 * version, Change::upsert));
        driver.run(Mode.FULL);
      }
      String table = store.version(1).tables().get(0).name();
      var published = store.kept().table(1, table);

      store.kept().mended().save(1, unused -> store.state(2));

      assertThat(store.kept().table(1, table)).isEqualTo(published);
    }
  }

  /** With two leaders, one may free the state that the other's run is about to read. */
  @Test
  void anOvertakenRunDoesNotTakeFreedFilesForDamage() {
    AtomicReference<Runnable> beforeTask = new AtomicReference<>();
    Store store = Drivers.newStore(folder, 4);
    Runner runner = interrupted(store, "", beforeTask);
    try (JobDriver driver = new JobDriver(new Pages(new AtomicLong()), store, runner);
        Store others = Store.open(new LocalStorage(folder.resolve("store")));
        Runner otherRunner = new ThreadRunner(others.storage(), 1)) {
      for (int version = 1; version <= 11; version++) {
        driver.submit("pages", Pages.range(20 * version, 20 * version + 20, Change::upsert));
        driver.run(version == 1 ? Mode.FULL : Mode.INCREMENTAL);
      }
      driver.submit("pages", Pages.range(0, 200, Change::delete));
      beforeTask.set(
          () -> {
            Engine other = Lifecycle.engine(others, otherRunner);
            other.prepare(driver.job());
            other.run(driver.job(), Mode.INCREMENTAL);
            others.clean(48);
          });

      assertThat(driver.engine().run(driver.job(), Mode.INCREMENTAL).mode()).isEqualTo(Mode.NONE);

      assertThat(store.state(11).files()).anyMatch(file -> store.storage().size(file).isEmpty());
      assertThat(store.head().number()).isEqualTo(12);
      driver.checkAgainstRerun();
    }
  }

  @ParameterizedTest
  @MethodSource("longReads")
  void aLongReadSurvivesTheLossOfItsFiles(String read) throws IOException {
    AtomicReference<Runnable> beforeTask = new AtomicReference<>();
    String cutInto = read.equals("export") ? "ExportTask" : "DigestTask";
    Store store = Drivers.newStore(folder, 4);
    Runner runner = interrupted(store, cutInto, beforeTask);
    try (JobDriver driver = new JobDriver(new Pages(new AtomicLong()), store, runner)) {
      for (int version = 1; version <= 12; version++) {
        driver.submit("pages", Pages.range(20 * version, 20 * version + 20, Change::upsert));
        driver.run(version == 1 ? Mode.FULL : Mode.INCREMENTAL);
        if (version == 11) {
          driver.engine().prepare(driver.job());
        }
      }
      String table = store.version(3).tables().get(0).name();
      Split split = Split.of(store, 3, table, 0, 1);
      String rows = streamed(split, store, 3);
      beforeTask.set(() -> store.clean(48));

      switch (read) {
        case "export" ->
            new Exporter(store, runner, driver.job())
                .export(3, List.of(), Format.JSONL, folder.resolve("out").toString());
        case "verify" -> assertThat(driver.engine().verify(driver.job(), 3).ok()).isTrue();
        default -> {
          store.clean(48);
          assertThat(streamed(split, store, 3)).isEqualTo(rows).isNotEmpty();
        }
      }

      assertThat(split.segments().added())
          .anyMatch(it -> store.storage().size(it.file()).isEmpty());
      store.storage().delete(List.of(store.kept().table(3, table).subtracted().get(0).file()));
      assertThat(driver.engine().verify(driver.job(), 3).damage()).hasSize(1);
    }
  }

  static List<String> longReads() {
    return List.of("export", "verify", "stream");
  }

  @Test
  void aLargeRunKeepsItsTablesApartFromTheOperatorsState() {
    Store store = Drivers.newStore(folder, 4);
    try (JobDriver driver =
        new JobDriver(new Pages(new AtomicLong()), store, new ThreadRunner(store.storage(), 1))) {
      driver.submit("pages", Pages.range(0, 10, Change::upsert));
      driver.run(Mode.FULL);
      driver.submit("pages", Pages.range(10, 40_000, Change::upsert));
      driver.run(Mode.INCREMENTAL);

      State state = store.state(2);
      List<String> ofTables = new ArrayList<>();
      List<String> ofOthers = new ArrayList<>();
      for (String set : state.sets().keySet()) {
        state.segments(set).stream()
            .map(Segment::file)
            .filter(file -> file.startsWith("state/2-"))
            .forEach((Table.isSet(set) ? ofTables : ofOthers)::add);
      }
      assertThat(ofTables).isNotEmpty().doesNotContainAnyElementsOf(ofOthers);
    }
  }

  /** Runs the action once, before the next task whose class name ends with {@code cutInto}. */
  private static Runner interrupted(
      Store store, String cutInto, AtomicReference<Runnable> beforeTask) {
    return new InterceptingRunner(
        new ThreadRunner(store.storage(), 1),
        new InterceptingRunner.Interceptor() {
          @Override
          public <R extends Serializable> R attempt(int stage, Task<R> task, TaskContext on) {
            if (task.getClass().getSimpleName().endsWith(cutInto)) {
              Optional.ofNullable(beforeTask.getAndSet(null)).ifPresent(Runnable::run);
            }
            return task.run(on);
          }
        });
  }

  /** Each table as a page, as an export, and as its changes since the version before. */
  private static List<String> answersOf(Store store, TableReader tables, long version)
      throws IOException {
    List<String> answers = new ArrayList<>();
    for (Table table : store.version(version).tables()) {
      var all =
          new RowQuery(table.name(), List.of(), OptionalLong.of(version), Optional.empty(), 9999);
      answers.add(new String(tables.rows(all).json(), UTF_8));
      answers.add(streamed(Split.of(store, version, table.name(), 0, 1), store, version));
      if (version > 5) {
        ByteArrayOutputStream changes = new ByteArrayOutputStream();
        tables.changes(table.name(), version - 1, version).writeTo(changes, List.of());
        answers.add(changes.toString(UTF_8));
      }
    }
    return answers;
  }

  private static String streamed(Split split, Store store, long version) throws IOException {
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    Exporter.write(
        split, lines, Format.JSONL, store.storage(), name -> store.kept().table(version, name));
    return lines.toString(UTF_8);
  }
}
