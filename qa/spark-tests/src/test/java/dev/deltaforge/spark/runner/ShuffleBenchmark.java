package dev.deltaforge.spark.runner;

import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.spark.runner.SyntheticWorkflow.Load;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.apache.spark.SparkConf;

/**
 * Times a stage in which every shard sends a block to every shard, by each of the shuffle's paths.
 * Its arguments are an empty folder, the number of workers, that of shards, and the blocks' sizes.
 */
final class ShuffleBenchmark {
  private static final int STAGES = 10;
  private static final int ROUNDS = 5;

  private enum Way {
    ONE_HOP(Integer.MAX_VALUE, 1),
    TWO_HOPS(0, 1),

    TWO_HOPS_BY_WAY_OF_THE_NEXT_STAGE(0, 2);

    final int directPeers;
    final int stagesAhead;

    Way(int directPeers, int stagesAhead) {
      this.directPeers = directPeers;
      this.stagesAhead = stagesAhead;
    }
  }

  private ShuffleBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    Path folder = Path.of(arguments[0]);
    int workers = Integer.parseInt(arguments[1]);
    int shards = Integer.parseInt(arguments[2]);
    try (Standalone cluster = new Standalone(folder, workers);
        Store store = Store.create(new LocalStorage(folder.resolve("store")), shards)) {
      for (Way way : Way.values()) {
        SparkConf settings = cluster.applicationSettings("shuffle.directPeers=" + way.directPeers);
        try (Runner runner = new SparkRunner(cluster.url(), store, settings)) {
          while (runner.workers().size() < workers) {
            LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
          }
          for (String size : List.of(arguments).subList(3, arguments.length)) {
            measure(runner, way, shards, new Load(1, Integer.parseInt(size)));
          }
        }
      }
    }
  }

  private static void measure(Runner runner, Way way, int shards, Load load) {
    // Wall time, the driver's processor time, and the workers'.
    long[][] nanos = new long[3][ROUNDS];
    for (int round = 0; round < ROUNDS; round++) {
      long[] before = null;
      try (SyntheticWorkflow synthetic = new SyntheticWorkflow(runner, shards, load)) {
        // The stages before the first delivery are not timed.
        for (int stage = 0; stage < way.stagesAhead + STAGES; stage++) {
          before = stage == way.stagesAhead ? clocks() : before;
          synthetic.run(stage, stage + way.stagesAhead);
        }
      }
      long[] after = clocks();
      for (int clock = 0; clock < after.length; clock++) {
        nanos[clock][round] = (after[clock] - before[clock]) / STAGES;
      }
    }
    System.out.printf(
        "%d shards, blocks of %d bytes, %s: %.0f ms a stage; for each task %.1f core-ms in the driver and %.1f in the workers%n",
        shards,
        load.blockBytes(),
        way,
        median(nanos[0]) / 1e6,
        median(nanos[1]) / 1e6 / shards,
        median(nanos[2]) / 1e6 / shards);
  }

  private static long[] clocks() {
    ProcessHandle self = ProcessHandle.current();
    return new long[] {System.nanoTime(), cpuNanos(Stream.of(self)), cpuNanos(self.descendants())};
  }

  private static long cpuNanos(Stream<ProcessHandle> processes) {
    return processes
        .mapToLong(process -> process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos())
        .sum();
  }

  private static long median(long[] values) {
    return Arrays.stream(values).sorted().toArray()[values.length / 2];
  }
}
