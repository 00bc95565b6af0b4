package dev.deltaforge.store;

import static dev.deltaforge.store.Fixtures.submit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.store.faults.Disk;
import dev.deltaforge.store.faults.Intercepted;
import dev.deltaforge.store.io.FilePosition;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.model.Batch;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What the commits of a burst of uploads, and their run, wait for. */
@Timeout(60)
class BurstTest {
  private static final String SECOND_ENTRY = "putIfAbsent [logs/batches/0/2,";
  private static final String SECOND_WITNESS = "[logs/batches/0/.won-2-";

  private final Disk disk = new Disk(1);
  private final Store rival = Store.create(disk.connect(), 4);
  private final Storage real = disk.connect();
  private final List<String> calls = new CopyOnWriteArrayList<>();

  /** By a part of their text, the calls that wait. */
  private final Map<String, CompletableFuture<Void>> gates = new ConcurrentHashMap<>();

  private final Store store =
      Store.open(
          Intercepted.storage(
              (proxy, method, arguments) -> {
                String call = method.getName() + " " + Arrays.toString(arguments);
                calls.add(call);
                gates.keySet().stream().filter(call::contains).forEach(it -> gates.get(it).join());
                return method.invoke(real, arguments);
              }));

  @BeforeEach
  void commitOnce() {
    submit(store, "a");
  }

  @Test
  void aBatchWaitsForItsOwnWitnessAndForNoOther() throws Exception {
    var witness = hold(SECOND_WITNESS);
    var second = startUntilItWaits("b");

    assertThat(submit(store, "c").inputVersion()).isEqualTo(3);

    assertThat(second).isNotDone();
    witness.complete(null);
    assertThat(second.get().inputVersion()).isEqualTo(2);
    assertThat(real.list("logs/batches/0")).filteredOn(it -> it.startsWith(".won")).hasSize(3);
  }

  @Test
  void aCommitThatFollowsAtOnceDoesNotLookForTheHead() throws Exception {
    var entry = hold(SECOND_ENTRY);
    var second = startUntilItWaits("b");
    var third = startUntilItWaits("c");
    calls.clear();

    entry.complete(null);

    assertThat(List.of(second.get().inputVersion(), third.get().inputVersion()))
        .containsExactly(2L, 3L);
    assertThat(calls).noneMatch(it -> it.startsWith("confirm"));
  }

  @Test
  void aCommitThatHasNotLookedLosesToARivalAndLearnsOfItsBatch() throws Exception {
    var entry = hold(SECOND_ENTRY);
    var next = hold("putIfAbsent [logs/batches/0/3,");
    var second = startUntilItWaits("b");
    var third = startUntilItWaits("c");
    entry.complete(null);
    assertThat(second.get().inputVersion()).isEqualTo(2);

    submit(rival, "c");
    next.complete(null);

    assertThat(third.get()).isEqualTo(new Upload.Accepted(3, true));
    assertThat(rival.accepted()).isEqualTo(3);
  }

  @Test
  void anEntrysFileIsOpenedBeforeTheHeadIsConfirmed() {
    calls.clear();

    submit(store, "b");

    assertThat(calls.stream().map(it -> it.split(" ", 2)[0]))
        .containsSubsequence("expectPut", "confirm");
  }

  @Test
  void aRunReadsBackOnlyTheEntriesOfOtherProcesses() {
    submit(rival, "b");
    submit(store, "c");
    calls.clear();

    List<Batch> run = store.backlog().firstRun(0, 3, bytes -> true);

    assertThat(run).isEqualTo(rival.batches(0, 3));
    assertThat(calls)
        .filteredOn(it -> it.startsWith("open"))
        .containsExactly("open [logs/batches/0/2]");
  }

  @Test
  void aRunLocatesOnlyThePartsThatNoWriterHasReported() {
    var reported = new FilePosition("uploads/reported", 0, 1 << 20);
    var other = new FilePosition("uploads/other", 0, 1 << 20);
    store.holders().note(List.of(reported), List.of(Set.of("host")));
    calls.clear();

    assertThat(store.holders().of(List.of(other, reported)))
        .containsExactly(Set.of(), Set.of("host"));
    assertThat(calls).containsExactly("holders [[" + other + "]]");
  }

  private CompletableFuture<Void> hold(String call) {
    return gates.computeIfAbsent(call, any -> new CompletableFuture<>());
  }

  private FutureTask<Upload.Accepted> startUntilItWaits(String id) throws InterruptedException {
    var task = new FutureTask<>(() -> submit(store, id));
    Thread thread = new Thread(task);
    thread.start();
    while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
      Thread.sleep(1);
    }
    return task;
  }
}
