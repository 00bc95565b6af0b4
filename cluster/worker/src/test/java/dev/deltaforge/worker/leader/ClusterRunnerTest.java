package dev.deltaforge.worker.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.slice.RunSize;
import dev.deltaforge.engine.task.ExecutorWait;
import dev.deltaforge.engine.task.FaultInjection;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.SmallRuns;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Storage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Where work goes on a cluster of four resident workers. */
class ClusterRunnerTest {
  private static final int PARTITIONS = 4;
  private static final long GIB = 1L << 30;

  private final List<Machine> machines = new ArrayList<>();
  private final AtomicInteger sparkStarts = new AtomicInteger();
  private Store store;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    store = Store.create(Storage.at(folder.resolve("store").toString()), PARTITIONS);
    while (machines.size() < 4) {
      machines.add(new Machine(folder, "machine-" + machines.size()));
    }
  }

  @AfterEach
  void stop() throws IOException {
    store.close();
    for (Machine machine : machines) {
      machine.close();
    }
  }

  @Test
  void workOfAnySizeStaysOnThePairsIfSparkHasFewMoreCores() {
    try (Runner runner = withPairsOn(4, OptionalLong.empty())) {
      assertThat(runner.placeFor(1000 * GIB)).isSameAs(runner);
      assertThat(runner.shards(1000 * GIB, PARTITIONS)).isEqualTo(PARTITIONS);
      assertThat(sparkStarts).hasValue(0);
    }
  }

  @Test
  void twiceTheCoresAreWorthSparksStartFromAGibibyteAShard() {
    try (Runner runner = withPairsOn(2, OptionalLong.empty())) {
      assertThat(runner.placeFor(2 * GIB)).isSameAs(runner);
      assertThat(runner.shardsOnOffer(1000 * GIB, PARTITIONS)).isEqualTo(2);
      Runner spark = runner.placeFor(3 * GIB);
      assertThat(sparkStarts).hasValue(0);

      assertThat(spark.shards(3 * GIB, PARTITIONS)).isEqualTo(PARTITIONS);
      assertThat(sparkStarts).hasValue(1);
    }
  }

  @Test
  void aLimitThatIsSetHoldsWhateverSparkWouldGain() {
    try (Runner runner = withPairsOn(4, OptionalLong.of(100))) {
      assertThat(runner.placeFor(400)).isSameAs(runner);
      assertThat(runner.placeFor(401)).isNotSameAs(runner);
    }
  }

  @Test
  void aRunOnThePairsHasOnlyTheirDisksAndKeepsEachBlockTwice() {
    try (Runner runner = withPairsOn(2, OptionalLong.empty())) {
      var size = new RunSize(store, runner);

      assertThat(size.fits(4 * GIB)).isTrue();
      assertThat(size.fits(5 * GIB)).isFalse();
      assertThat(sparkStarts).hasValue(0);
    }
  }

  private Runner withPairsOn(int workers, OptionalLong bytesAShard) {
    List<Member> members =
        machines.stream().map(it -> new Member(it.member().address(), "", 1, 16 * GIB)).toList();
    return new ClusterRunner(
        () -> members,
        WorkerPool.ofNewWorkers(Machine.SECRET),
        store,
        new SmallRuns(
            Duration.ofSeconds(20), OptionalInt.of(workers), bytesAShard, 48, FaultInjection.NONE),
        new OnDemandRunner(
            () -> {
              sparkStarts.incrementAndGet();
              return new ThreadRunner(store.storage(), 4);
            }),
        ExecutorWait.IN_FULL);
  }
}
