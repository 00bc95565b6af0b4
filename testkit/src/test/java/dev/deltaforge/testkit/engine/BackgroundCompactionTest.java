package dev.deltaforge.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.errors.DiskFullException;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.faults.Intercepted;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.model.Table;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import java.io.IOException;
import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class BackgroundCompactionTest {
  private final Random random = new Random(1);
  @TempDir Path folder;
  private Store store;
  private JobDriver driver;

  record Note(long id, String text) {}

  record Copies() implements Job {
    @Override
    public void define(Pipeline pipeline) {
      pipeline.output("copies", pipeline.input(Input.of("notes", Note.class, "id")), "id");
    }
  }

  @AfterEach
  void stop() {
    driver.close();
  }

  @Test
  void runsLeaveCompactionToIdleTimeUntilTooManySegmentsOverlap() {
    start(same -> same);
    for (int version = 1; version <= 20; version++) {
      publish(notes(version * 50, 50));
      assertThat(depth()).isEqualTo(version);
    }

    for (int version = 21; version <= 60; version++) {
      publish(notes(version * 50, 50));
      assertThat(depth()).isLessThanOrEqualTo(20);
    }
  }

  @Test
  void theNextRunCommitsWhatWasCompactedWhileIdle() {
    start(same -> same);
    IntStream.range(0, 10).forEach(version -> publish(notes(version * 50, 50)));

    driver.engine().prepare(driver.job());
    publish(notes(0, 50));

    assertThat(depth()).isEqualTo(2);
  }

  @Test
  void butNotIfAFileOfThatHasBeenLostSince() throws Exception {
    start(same -> same);
    IntStream.range(0, 10).forEach(version -> publish(notes(version * 50, 50)));
    driver.engine().prepare(driver.job());
    List<String> ahead =
        store.storage().list("input").stream()
            .filter(it -> it.startsWith("11-"))
            .flatMap(
                it ->
                    store.storage().list("input/" + it).stream().map(("input/" + it + "/")::concat))
            .filter(it -> it.endsWith(".seg"))
            .toList();
    assertThat(ahead).isNotEmpty();
    store.storage().delete(ahead);
    // Files that were only just written are trusted, as a run's own are.
    Thread.sleep(2100);

    publish(notes(0, 50));

    assertThat(store.state(11).files()).doesNotContainAnyElementsOf(ahead);
  }

  @Test
  @Timeout(120)
  void aRunAbandonsACompactionInProgressAndDoesNotWaitForIt() {
    CompletableFuture<Void> compacting = new CompletableFuture<>();
    CompletableFuture<Void> published = new CompletableFuture<>();
    CompletableFuture<Object> compactionResult = new CompletableFuture<>();
    InterceptingRunner.Interceptor blocksCompactions =
        new InterceptingRunner.Interceptor() {
          @Override
          public <R extends Serializable> R attempt(int stage, Task<R> task, TaskContext context) {
            if (!task.getClass().getSimpleName().equals("CompactionTask")) {
              return task.run(context);
            }
            compacting.complete(null);
            published.join();
            R result = task.run(context);
            compactionResult.complete(result);
            return result;
          }
        };
    start(threads -> new InterceptingRunner(threads, blocksCompactions));
    IntStream.range(0, 10).forEach(version -> publish(notes(version * 50, 50)));
    Runnable maintenance = () -> driver.engine().prepare(driver.job());
    CompletableFuture<Void> prepared =
        CompletableFuture.runAsync(maintenance, work -> new Thread(work).start());
    compacting.join();

    publish(notes(0, 50));
    published.complete(null);
    prepared.join();

    assertThat(compactionResult).isNotDone();
    assertThat(depth()).isEqualTo(11);
    driver.engine().prepare(driver.job());
    publish(notes(0, 50));
    assertThat(depth()).isEqualTo(2);
  }

  @Test
  void aCompactionThatMeetsAFullDiskDeletesWhatItWrote() throws IOException {
    InterceptingRunner.Interceptor fillsTheDisk =
        new InterceptingRunner.Interceptor() {
          @Override
          public <R extends Serializable> R attempt(int stage, Task<R> task, TaskContext context) {
            R result = task.run(context);
            if (task.getClass().getSimpleName().equals("CompactionTask")) {
              throw new DiskFullException("Cannot write.", null);
            }
            return result;
          }
        };
    start(threads -> new InterceptingRunner(threads, fillsTheDisk));
    IntStream.range(0, 10).forEach(version -> publish(notes(version * 50, 50)));
    long before = dataBytes();

    assertThatThrownBy(() -> driver.engine().prepare(driver.job())).hasMessageContaining("full");

    assertThat(dataBytes()).isEqualTo(before);
    publish(notes(0, 50));
  }

  @Test
  void anotherProcessCanFreeALargeCompactionThatNoRunCommits() throws IOException {
    start(same -> same);
    driver.submit("notes", notes(0, 150_000));
    driver.run(Mode.FULL);
    driver.submitSnapshot("notes", notes(0, 2_000));
    driver.run(Mode.INCREMENTAL);
    long before = dataBytes();
    driver.engine().prepare(driver.job());
    assertThat(dataBytes()).isGreaterThan(before);

    Store.open(new LocalStorage(folder)).openDrafts().abandonAll();

    assertThat(dataBytes()).isEqualTo(before);
    publish(notes(0, 1));
  }

  @Test
  void compactionLeavesHalfOfTheFreeRoomForBatches() throws IOException {
    long room = 4000;
    AtomicLong capacity = new AtomicLong();
    Storage real = new LocalStorage(folder);
    Storage cramped =
        Intercepted.storage(
            (proxy, method, arguments) ->
                method.getName().equals("freeBytes")
                    ? OptionalLong.of(capacity.get() - dataBytes())
                    : method.invoke(real, arguments));
    store = Store.create(cramped, 4);
    driver = new JobDriver(new Copies(), store, new ThreadRunner(real, 2));
    IntStream.range(0, 10).forEach(version -> publish(notes(version * 50, 50)));
    long before = dataBytes();
    capacity.set(before + room);

    driver.engine().prepare(driver.job());

    assertThat(dataBytes() - before).isLessThanOrEqualTo(room / 2);
  }

  @Test
  void aMassDeletionGivesItsDiskSpaceBack() throws IOException {
    long full = deleteNineTenths();

    driver.engine().prepare(driver.job());
    publish(notes(0, 1));
    store.clean(1);

    assertThat(dataBytes()).isLessThan(full / 8);
  }

  @Test
  void withNoIdleTimeLaterRunsReclaimAMassDeletion() throws IOException {
    long full = deleteNineTenths();

    IntStream.range(0, 6).forEach(id -> publish(notes(id, 1)));
    store.clean(1);

    assertThat(dataBytes()).isLessThan(full / 8);
  }

  /** Returns the bytes on disk before. */
  private long deleteNineTenths() throws IOException {
    start(same -> same);
    publish(notes(0, 20_000));
    store.clean(1);
    long full = dataBytes();
    driver.submitSnapshot("notes", notes(0, 2_000));
    driver.run(Mode.INCREMENTAL);
    return full;
  }

  private void start(UnaryOperator<Runner> wrap) {
    store = Store.create(new LocalStorage(folder), 4);
    driver = new JobDriver(new Copies(), store, wrap.apply(new ThreadRunner(store.storage(), 2)));
  }

  private void publish(List<Change> changes) {
    driver.submit("notes", changes);
    RunReport report = driver.run(Mode.INCREMENTAL);
    assertThat(report.mode()).isEqualTo(report.version() == 1 ? Mode.FULL : Mode.INCREMENTAL);
    driver.checkAgainstRerun();
  }

  private List<Change> notes(int from, int count) {
    return IntStream.range(from, from + count)
        .mapToObj(id -> Change.upsert(new Note(id, random.nextLong() + " " + random.nextLong())))
        .toList();
  }

  private long depth() {
    return store.state(store.head().number()).segments(Table.setOf("copies")).stream()
        .filter(segment -> segment.overlaps(0, 0))
        .count();
  }

  private long dataBytes() throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      return files
          .filter(file -> file.toString().endsWith(".seg"))
          .mapToLong(file -> file.toFile().length())
          .sum();
    }
  }
}
