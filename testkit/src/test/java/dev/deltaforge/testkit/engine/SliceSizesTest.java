package dev.deltaforge.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.reduce.Reducers;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.lifecycle.Lifecycle;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Slices fit the scratch disk, and never cost much more than the whole. */
class SliceSizesTest {
  private static final int ITEMS = 2000;

  record Item(long id, String kind) {}

  record Excluded(String kind) {}

  record Total(String kind, long count, long stamp) {}

  @TempDir Path folder;
  private final AtomicInteger rowsOfTheWorkflow = new AtomicInteger();
  private final AtomicInteger workflows = new AtomicInteger();
  private final AtomicInteger faults = new AtomicInteger();
  private volatile int scratchRows = Integer.MAX_VALUE;
  private volatile int soundWorkflows = Integer.MAX_VALUE;
  private volatile boolean stamps;
  private volatile int offset;
  private volatile Runnable atEachWorkflow = () -> {};
  private Store store;
  private JobDriver driver;

  @AfterEach
  void close() {
    driver.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"FULL", "INCREMENTAL"})
  void aRunThatFillsTheScratchDiskTakesSmallerSlices(Mode mode) {
    start(totals(), folder);
    driver.submit("items", items(1));
    driver.run();
    driver.submit("items", items(ITEMS));
    scratchRows = ITEMS / 8;

    assertThat(driver.run(mode).reason()).endsWith(" slices");

    assertThat(faults).hasPositiveValue();
    scratchRows = Integer.MAX_VALUE;
    driver.checkAgainstRerun();
  }

  @Test
  void verifyOnlyReadsABackupThatOutgrowsTheScratchDisk() throws IOException {
    start(totals(), folder);
    driver.submit("items", items(ITEMS));
    driver.run();
    Storage disk = new LocalStorage(folder.resolve("backup"));
    store.copyTo(disk);
    List<Path> before = Drivers.filesIn(folder.resolve("backup"));
    scratchRows = ITEMS / 2;

    try (Store backup = Store.open(disk);
        Runner runner = new Faulty(new ThreadRunner(backup.storage(), 1))) {
      assertThatThrownBy(() -> Lifecycle.engine(backup, runner).verify(driver.job(), 1))
          .hasMessageContainingAll("No space left", "--scratch");
    }

    assertThat(Drivers.filesIn(folder.resolve("backup"))).isEqualTo(before);
  }

  @Test
  void aPartThatOutgrowsTheScratchDiskIsTakenByAFullRun() {
    start(totals(), folder);
    driver.submit("items", items(1));
    driver.run();
    driver.sendFilesOf(ITEMS);
    driver.submit("items", items(ITEMS));
    scratchRows = ITEMS / 2;

    assertThat(driver.run(Mode.INCREMENTAL).reason()).contains("outgrows").endsWith(" slices");

    scratchRows = Integer.MAX_VALUE;
    driver.checkAgainstRerun();
  }

  @Test
  void aSlicedFullRunGetsPastAChangingMap() {
    stamps = true;
    start(totals(), Drivers.slicedAt(4000, folder));
    driver.submit("items", items(ITEMS));

    driver.run(Mode.FULL);

    assertThat(driver.rows("totals", Total.class)).hasSize(4).allMatch(it -> it.count == ITEMS / 4);
  }

  @Test
  void failedTriesDoNotPileUpBesideTheCheckpoints() throws IOException {
    start(totals(), Drivers.slicedAt(4000, folder));
    driver.submit("items", items(1));
    driver.run();
    driver.submit("items", items(ITEMS));
    soundWorkflows = workflows.get() + 3;
    List<Long> sizes = new ArrayList<>(List.of(storedBytes()));

    for (int tries = 0; tries < 30; tries++) {
      assertThatThrownBy(() -> driver.run(Mode.INCREMENTAL)).hasMessageContaining("is away");
      sizes.add(storedBytes());
    }

    // The first failure costs no saved slice.
    assertThat(sizes.get(1)).isGreaterThan(sizes.get(0));
    assertThat(sizes).allMatch(size -> size <= 2 * sizes.get(1));
    soundWorkflows = Integer.MAX_VALUE;
    driver.run();
    driver.checkAgainstRerun();
  }

  @Test
  void noSliceOfABuildLacksAShortListThatGuardsAJoin() {
    AtomicInteger pairs = new AtomicInteger();
    Job job =
        pipeline -> {
          var items =
              pipeline.input(Input.of("items", Item.class, "id")).groupBy(String.class, Item::kind);
          var excluded =
              pipeline
                  .input(Input.of("excluded", Excluded.class, "kind"))
                  .groupBy(String.class, Excluded::kind);
          var real = items.antiJoin("real", excluded).groupBy(String.class, Item::kind);
          pipeline.output(
              "pairs",
              real.join("pairs", real, Total.class, (a, b) -> new Total(a.kind, a.id, b.id))
                  .filter(pair -> pairs.incrementAndGet() > 0),
              "kind");
        };
    start(job, Drivers.slicedAt(8000, folder));
    driver.submit("items", items(ITEMS));
    driver.submit(
        "excluded",
        IntStream.range(0, 4).mapToObj(i -> Change.upsert(new Excluded("kind" + i))).toList());
    try (Store whole = Store.open(new LocalStorage(Path.of(store.storage().location())));
        Runner runner = new ThreadRunner(whole.storage(), 1)) {
      Lifecycle.engine(whole, runner).run(driver.job(), Mode.AUTO);
    }

    assertThat(driver.run(Mode.FULL).reason()).endsWith(" slices");

    assertThat(pairs).hasValue(0);
    driver.checkAgainstRerun();
  }

  private Job totals() {
    return pipeline ->
        pipeline.output(
            "totals",
            pipeline
                .input(Input.of("items", Item.class, "id"))
                .filter(item -> rowsOfTheWorkflow.incrementAndGet() > 0)
                .groupBy(String.class, Item::kind)
                .reduce("count", Reducers.count())
                .map(
                    Total.class,
                    (kind, count) -> new Total(kind, count, stamps ? workflows.get() : offset)),
            "kind");
  }

  private void start(Job job, Path home) {
    store = Drivers.newStore(home, 16);
    driver = new JobDriver(job, store, new Faulty(new ThreadRunner(store.storage(), 1)));
    driver.sendFilesOf(50);
  }

  /** Fails a workflow at its end, when it has written all its files. */
  private final class Faulty implements Runner {
    private final Runner runner;

    Faulty(Runner runner) {
      this.runner = runner;
    }

    @Override
    public int shards(long inputBytes, int partitions) {
      return runner.shards(inputBytes, partitions);
    }

    @Override
    public Workflow open(JobCode job, int shards) {
      rowsOfTheWorkflow.set(0);
      workflows.incrementAndGet();
      atEachWorkflow.run();
      Workflow real = runner.open(job, shards);
      InvocationHandler handler =
          (proxy, method, arguments) -> {
            if (method.getName().equals("counts")) {
              failIf(rowsOfTheWorkflow.get() > scratchRows, "No space left on device");
              failIf(workflows.get() > soundWorkflows, "A worker is away");
            }
            try {
              return method.invoke(real, arguments);
            } catch (InvocationTargetException e) {
              throw e.getCause();
            }
          };
      return (Workflow)
          Proxy.newProxyInstance(
              Workflow.class.getClassLoader(), new Class<?>[] {Workflow.class}, handler);
    }

    private void failIf(boolean strikes, String message) {
      if (strikes) {
        faults.incrementAndGet();
        throw new DeltaForgeException(ErrorCode.UNAVAILABLE, message);
      }
    }

    @Override
    public void close() {
      runner.close();
    }
  }

  private long storedBytes() throws IOException {
    try (Stream<Path> all = Files.walk(folder)) {
      return all.filter(Files::isRegularFile)
          .filter(file -> file.toString().matches(".*/store/(input|state)/.*"))
          .mapToLong(file -> file.toFile().length())
          .sum();
    }
  }

  private static List<Change> items(int count) {
    return IntStream.range(0, count)
        .mapToObj(id -> Change.upsert(new Item(id, "kind" + id % 4)))
        .toList();
  }
}
