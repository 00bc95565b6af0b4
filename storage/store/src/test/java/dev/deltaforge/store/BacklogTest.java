package dev.deltaforge.store;

import static dev.deltaforge.store.Fixtures.assertFails;
import static dev.deltaforge.store.Fixtures.run;
import static dev.deltaforge.store.Fixtures.submit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.faults.Disk;
import dev.deltaforge.store.faults.Intercepted;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.metadata.Refusal;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Operation;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.model.Version;
import java.lang.reflect.InvocationTargetException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BacklogTest extends OnAnyDisk {
  private final Disk disk = newDisk(0);

  @BeforeEach
  void create() {
    Store.create(disk.connect(), 1).close();
  }

  @Test
  void aFullBacklogKeepsOutOnlyNewLines() {
    Limits usual = Limits.ofThisProcess();
    Store store =
        Store.open(
            disk.connect(),
            new Limits(
                2,
                usual.runBatches(),
                usual.runBytesPerCore(),
                usual.listedBatches(),
                usual.manifestItems(),
                usual.parts()));
    Fixtures.advance(store, "first", 1);
    submit(store, "a");
    submit(store, "b");

    assertFails(ErrorCode.OVERLOADED, () -> submit(store, "c"));
    assertThat(submit(store, "b").duplicate()).isTrue();
    assertThat(submit(store, "correction-of-a").duplicate()).isFalse();
    store.rollBack("back", 1, true);
    try (Upload upload = store.upload()) {
      var quarantine = new Operation.Quarantine(List.of(), "");
      upload.accept(Batch.of("aside", Fixtures.INPUT, "quarantine-", Instant.EPOCH, quarantine));
    }

    assertThat(run(Store.open(disk.connect())).batchIds())
        .containsExactly("a", "b", "correction-of-a", "back", "aside");
    assertThat(submit(store, "c").duplicate()).isFalse();
  }

  @Test
  void theFilesOfBatchesCountTowardTheBacklogAndTheSizeOfARun() {
    Limits tenParts = new Limits(1000, 1000, 1 << 30, 1000, 4096, 10);
    Store store = Store.open(disk.connect(), tenParts);
    submitFiles(store, "a", 3);
    submitFiles(store, "b", 2);
    submitFiles(store, "c", 8);

    Store other = Store.open(disk.connect(), tenParts);
    assertFails(ErrorCode.OVERLOADED, () -> submit(store, "d"));
    assertFails(ErrorCode.OVERLOADED, () -> submit(other, "d"));
    assertThat(submit(store, "correction-of-c").duplicate()).isFalse();
    assertThat(store.backlog().firstRun(0, 4, bytes -> true))
        .extracting(Batch::id)
        .containsExactly("a", "b");
    assertThat(store.backlog().firstRun(2, 4, bytes -> true))
        .extracting(Batch::id)
        .containsExactly("c");

    run(store);
    assertThat(submit(other, "d").duplicate()).isFalse();
  }

  @Test
  void pendingBatchesLeaveTheRoomThatTheirRunNeeds() {
    AtomicLong free = new AtomicLong(1000);
    Storage storage = disk.connect();
    Store store =
        Store.open(
            Intercepted.storage(
                (proxy, method, arguments) -> {
                  try {
                    return method.getName().equals("freeBytes")
                        ? OptionalLong.of(free.get())
                        : method.invoke(storage, arguments);
                  } catch (InvocationTargetException e) {
                    throw e.getCause();
                  }
                }));

    assertFails(
        ErrorCode.OVERLOADED, () -> IntStream.range(0, 100).forEach(i -> submit(store, "b" + i)));
    assertThat(store.accepted()).isGreaterThan(1);
    assertThat(submit(store, "b0").duplicate()).isTrue();
    assertThat(submit(store, "correction-of-b0").duplicate()).isFalse();
    free.set(1 << 20);
    assertThat(submit(store, "with more room").duplicate()).isFalse();

    run(Store.open(disk.connect()));
    free.set(0);
    assertThat(submit(store, "alone").duplicate()).isFalse();
  }

  @Test
  void refusalsHaveABudgetThatSoundBatchesDoNotNeed() {
    Store store = Store.open(disk.connect(), new Limits(1000, 1000, 1 << 30, 1000, 4096, 40));
    submit(store, "pending");
    IntConsumer refuse =
        i ->
            store.refuse(
                new Refusal("r" + i, Set.of("key"), ErrorCode.BAD_INPUT, Instant.EPOCH, null));

    assertFails(ErrorCode.OVERLOADED, () -> IntStream.range(0, 100).forEach(refuse));
    assertThat(submit(store, "sound").duplicate()).isFalse();

    Store other = Store.open(disk.connect());
    run(other);
    other.clean(1);
    IntStream.range(100, 110).forEach(refuse);
  }

  private static void submitFiles(Store store, String id, int files) {
    try (Upload upload = store.upload()) {
      Stream<Part> parts = Stream.generate(() -> Fixtures.part(store, upload, id)).limit(files);
      upload.accept(Fixtures.batch(id, parts.toArray(Part[]::new)));
    }
  }

  @Test
  void aVersionThatNamesARangeKeepsItsIdsAfterCleanUpAndInABackup() {
    Store store =
        Store.open(disk.connect(), new Limits(1000, 1000, 1 << 30, 2, 4096, Long.MAX_VALUE));
    List<List<String>> added = new ArrayList<>();
    for (int count : new int[] {255, 1, 0, 3, 300, 40}) {
      List<String> ids = IntStream.range(0, count).mapToObj(i -> count + "-" + -i).toList();
      ids.forEach(id -> submit(store, id));
      run(store);
      added.add(ids);
      store.clean(10);
    }
    submit(store, "pending");
    Disk other = newDisk(1);
    store.copyTo(other.connect());

    Store copy = Store.open(other.connect());
    for (int number = 1; number <= added.size(); number++) {
      Version version = copy.version(number);
      assertThat(copy.batchIdsOf(version)).isEqualTo(added.get(number - 1));
      assertThat(version.batchIds() == null).isEqualTo(added.get(number - 1).size() > 2);
    }
    assertThat(copy.listBatches(258, 3).batches())
        .extracting(batch -> batch.version())
        .containsExactly(4L, 2L, 1L);
    assertThat(copy.listBatches(Long.MAX_VALUE, 2).batches())
        .extracting(batch -> batch.version())
        .containsExactly(null, 6L);
  }
}
