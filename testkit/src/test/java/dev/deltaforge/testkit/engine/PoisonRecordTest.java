package dev.deltaforge.testkit.engine;

import static dev.deltaforge.testkit.Change.upsert;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.assertj.core.api.Assertions.tuple;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.Rows;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.engine.watch.SupersededException;
import dev.deltaforge.engine.watch.TaskSupervisor;
import dev.deltaforge.errors.FailedRecord;
import dev.deltaforge.errors.PoisonRecordException;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.store.Store;
import dev.deltaforge.testkit.JobDriver;
import java.io.Serializable;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A run that fails on particular input records says which they are. */
class PoisonRecordTest {
  record Item(long id, long value) {}

  @Test
  void oneRunNamesEveryRecordThatThrows() {
    try (JobDriver driver =
        JobDriver.of(mapping(item -> item.id() % 40 == 7 ? dive(item) : item))) {
      submit(driver, 100);

      List<FailedRecord> failed = poisonOf(driver).records();

      assertThat(failed).extracting(FailedRecord::key).containsExactlyInAnyOrder("7", "47", "87");
      for (FailedRecord record : failed) {
        assertThat(new RowReader().reset(HexFormat.of().parseHex(record.keyHex()), 0).readLong())
            .hasToString(record.key());
        assertThat(HexFormat.of().parseHex(record.fingerprint())).hasSize(16);
        assertThat(record.step()).isEqualTo("map items");
        assertThat(record.detail()).contains("StackOverflowError");
      }
    }
  }

  @Test
  void aJobThatFailsOnEverythingNamesABoundedNumber() {
    try (JobDriver driver = JobDriver.of(mapping(item -> new Item(1 / item.value(), 0)))) {
      submit(driver, 1000);

      assertThat(poisonOf(driver).records()).hasSize(PoisonRecordException.MOST_RECORDS);
    }
  }

  @Test
  void aFailedRetractionNamesTheOldRecord() {
    AtomicBoolean armed = new AtomicBoolean();
    Job job = mapping(item -> armed.get() && item.value() == 0 ? dive(item) : item);
    try (JobDriver driver = JobDriver.of(job)) {
      submit(driver, 10);
      driver.run();
      armed.set(true);
      driver.submit("items", List.of(upsert(new Item(3, 1))));

      assertThat(poisonOf(driver).records())
          .extracting(FailedRecord::key, FailedRecord::retraction)
          .containsExactly(tuple("3", true));
    }
  }

  @Test
  void aReducersFailureBlamesNoRecord() {
    Job job =
        jobOf(
            items ->
                items
                    .groupBy(Long.class, item -> 5L)
                    .reduceWhole("all", Item.class, (key, all, out) -> dive(new Item(0, 0))));
    try (JobDriver driver = JobDriver.of(job)) {
      submit(driver, 10);

      assertThatThrownBy(driver::run)
          .isNotInstanceOf(PoisonRecordException.class)
          .hasMessageContainingAll("step 'all'", "at key 5");
    }
  }

  @Test
  void aRecordThatOnlyWaitsIsNotChargedForIt(@TempDir Path folder) {
    Job job =
        mapping(
            item -> {
              new CompletableFuture<Item>().completeOnTimeout(item, 1500, MILLISECONDS).join();
              return item;
            });
    Store store = Drivers.newStore(folder, 1);
    Runner runner = new ThreadRunner(store.storage(), 1).withRecordBudget(Duration.ofMillis(500));
    try (JobDriver driver = new JobDriver(job, store, runner)) {
      submit(driver, 1);

      assertThat(driver.run().version()).isEqualTo(1);
    }
  }

  @Test
  void aRecordThatMetAFullHeapOnceIsNotBlamed() {
    AtomicBoolean full = new AtomicBoolean(true);
    Job job =
        mapping(
            item -> {
              if (item.id() == 7 && full.getAndSet(false)) {
                throw new OutOfMemoryError("A neighbour has filled the heap.");
              }
              return item;
            });
    try (JobDriver driver = JobDriver.of(job)) {
      submit(driver, 10);
      driver.run();

      assertThat(full).isFalse();
      assertThat(driver.rows("out", Item.class)).hasSize(10);
    }
  }

  @Test
  void anAttemptThatHasLostARaceFinishesItsCall(@TempDir Path folder) {
    AtomicBoolean isInCall = new AtomicBoolean();
    AtomicBoolean hasReturned = new AtomicBoolean();
    Job job =
        mapping(
            item -> {
              isInCall.set(true);
              // Longer than an attempt has that is cancelled.
              long end = System.nanoTime() + 4_000_000_000L;
              while (end - System.nanoTime() > 0 && !Thread.currentThread().isInterrupted()) {
                // A permit that an earlier wait has left ends this at once.
                LockSupport.parkNanos(end - System.nanoTime());
              }
              hasReturned.set(!Thread.currentThread().isInterrupted());
              return item;
            });
    Runnable checkWanted =
        () -> {
          if (isInCall.get()) {
            throw new SupersededException();
          }
        };
    var racing =
        new InterceptingRunner.Interceptor() {
          @Override
          public <R extends Serializable> R attempt(int stage, Task<R> task, TaskContext context) {
            return new TaskSupervisor(Duration.ofSeconds(20), checkWanted, null, never -> {})
                .run(() -> task.run(context));
          }
        };
    Store store = Drivers.newStore(folder, 1);
    try (JobDriver driver =
        new JobDriver(
            job, store, new InterceptingRunner(new ThreadRunner(store.storage(), 1), racing))) {
      submit(driver, 1);

      assertThatThrownBy(driver::run).isInstanceOf(RuntimeException.class);
      assertThat(hasReturned).isTrue();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"INCREMENTAL", "FULL"})
  void aMapAfterSavedRowsNamesItsRecords(Mode mode) {
    Job job =
        jobOf(
            items -> {
              Rows<Item> saved =
                  items.map(Item.class, it -> new Item(it.id() + 100, 0)).saved("one");
              var unused = saved.map(Item.class, it -> new Item(1 / (it.id() - 105), 0));
              return saved
                  .filter(it -> it.id() % 2 == 0)
                  .union(saved.filter(it -> it.id() % 2 == 1))
                  .saved("two")
                  .map(
                      Item.class, it -> new Item(it.id(), 1 / ((it.id() - 103) * (it.id() - 108))));
            });
    try (JobDriver driver = JobDriver.of(job)) {
      submit(driver, 3);
      driver.run();
      submit(driver, 10);

      assertThat(
              catchThrowableOfType(PoisonRecordException.class, () -> driver.run(mode)).records())
          .extracting(FailedRecord::key)
          .containsExactlyInAnyOrder("3", "8");
    }
  }

  @Test
  void aReducerAfterSavedRowsNamesNoRecord() {
    Job job =
        jobOf(
            items ->
                items
                    .saved("saved")
                    .groupBy(Long.class, Item::id)
                    .reduceWhole(
                        "divide", Item.class, (id, all, out) -> out.accept(new Item(1 / id, 0))));
    try (JobDriver driver = JobDriver.of(job)) {
      submit(driver, 2);

      assertThatThrownBy(driver::run)
          .isNotInstanceOf(PoisonRecordException.class)
          .hasMessageContaining("divide");
    }
  }

  @Test
  void aMachineThatHasRunOutOfThreadsBlamesNoRecord() {
    Job job =
        mapping(
            item -> {
              throw new OutOfMemoryError("unable to create native thread");
            });
    try (JobDriver driver = JobDriver.of(job)) {
      submit(driver, 1);

      assertThatThrownBy(driver::run)
          .isNotInstanceOf(PoisonRecordException.class)
          .hasMessageContaining("native thread");
    }
  }

  @Test
  void aWrappedLackOfMemoryDoesNotReachTheErrorsTable() {
    AtomicBoolean full = new AtomicBoolean(true);
    UnaryOperator<Item> map =
        item -> {
          if (full.getAndSet(false)) {
            throw new IllegalStateException(new OutOfMemoryError("A neighbour filled the heap."));
          }
          return item;
        };
    try (JobDriver driver = JobDriver.of(jobOf(items -> items.tryMap(Item.class, map).results()))) {
      submit(driver, 10);
      driver.run();

      assertThat(driver.rows("out", Item.class)).hasSize(10);
    }
  }

  private static PoisonRecordException poisonOf(JobDriver driver) {
    return catchThrowableOfType(PoisonRecordException.class, () -> driver.run(Mode.INCREMENTAL));
  }

  private static Item dive(Item item) {
    return item.id() < 0 ? item : new Item(dive(item).id() + 1, 0);
  }

  private static void submit(JobDriver driver, long count) {
    driver.submit(
        "items", LongStream.range(0, count).mapToObj(id -> upsert(new Item(id, 0))).toList());
  }

  private static Job mapping(UnaryOperator<Item> map) {
    return jobOf(items -> items.map(Item.class, map));
  }

  private static Job jobOf(UnaryOperator<Rows<Item>> steps) {
    return pipeline ->
        pipeline.output(
            "out", steps.apply(pipeline.input(Input.of("items", Item.class, "id"))), "id");
  }
}
