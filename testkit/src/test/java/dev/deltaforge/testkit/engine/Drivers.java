package dev.deltaforge.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.Job;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Thresholds;
import dev.deltaforge.protocol.Explanation;
import dev.deltaforge.store.Limits;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.blob.BlobPointer;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.model.State;
import dev.deltaforge.testkit.JobDriver;
import dev.deltaforge.zset.BlockCache;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.ZSetCursor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Sets up the engine's seeded tests. */
final class Drivers {
  /** From no lookup cache, through ones that evict all the time, to one that holds everything. */
  private static final long[] CACHE_BUDGETS = {0, 4 << 10, 32 << 10, 256 << 10, 32 << 20};

  private static final String SLICED_AT = "sliced-at-";

  private Drivers() {}

  /**
   * Returns the first quarter of so many seeds, and at least two; or all of them with {@code
   * -DallSeeds=true}; or {@code -Dseeds=N} of them; or just {@code -Dseed=S}, to replay it.
   */
  static LongStream seeds(int all) {
    Long one = Long.getLong("seed");
    int usually = Boolean.getBoolean("allSeeds") ? all : Math.max(2, all / 4);
    return one != null ? LongStream.of(one) : LongStream.range(0, Long.getLong("seeds", usually));
  }

  /**
   * Adds half as many negative seeds, for which a {@link RandomJob} has semi joins, and a quarter
   * as many with saved steps and loops.
   */
  static LongStream seedsOfBothSigns(int all) {
    long more = Long.getLong("seed") != null ? 0 : seeds(all).count() / 2;
    LongStream looped = LongStream.range(0, more / 2).map(it -> RandomJob.SAVED_AND_LOOPED + it);
    return LongStream.concat(LongStream.concat(seeds(all), LongStream.range(-more, 0)), looped);
  }

  /** Adds to some seeds so many more, for which a {@link RandomJob} has semi joins anywhere. */
  static LongStream withSemiJoinsAnywhere(LongStream some, int more) {
    return Long.getLong("seed") != null
        ? some
        : LongStream.concat(some, seeds(more).map(seed -> RandomJob.SEMI_JOINS_ANYWHERE + seed));
  }

  /**
   * Returns a folder whose store has tiny limits: runs of a few batches, slices of about so many
   * bytes, and small manifests. Its driver cuts batches into parts to match.
   */
  static Path slicedAt(int bytes, Path folder) {
    return folder.resolve(SLICED_AT + bytes);
  }

  private static Optional<Integer> sliceBytesIn(Path folder) {
    return Optional.of(folder.getFileName().toString())
        .filter(name -> name.startsWith(SLICED_AT))
        .map(name -> Integer.valueOf(name.substring(SLICED_AT.length())));
  }

  static List<Path> filesIn(Path folder) throws IOException {
    try (Stream<Path> all = Files.walk(folder)) {
      return all.filter(Files::isRegularFile).sorted().toList();
    }
  }

  static Store newStore(Path folder, int partitions) {
    Limits limits =
        sliceBytesIn(folder)
            .map(it -> new Limits(1000, 4, it, 2, 64, Long.MAX_VALUE))
            .orElseGet(Limits::ofThisProcess);
    return newStore(folder, partitions, limits);
  }

  static Store newStore(Path folder, int partitions, Limits limits) {
    Store.create(new LocalStorage(folder.resolve("store")), partitions).close();
    return Store.open(new LocalStorage(folder.resolve("store")), limits);
  }

  /** Starts a job with a drawn number of partitions, shards and bytes of memory. */
  static JobDriver anyShape(Job job, Path folder, Random random, UnaryOperator<Runner> wrap) {
    int partitions = new int[] {1, 2, 7, 64, 2000}[random.nextInt(5)];
    long memory = random.nextBoolean() ? 6 << 10 : 32 << 20;
    return start(job, folder, partitions, memory, random, wrap);
  }

  /** Starts a job whose thresholds are drawn anew for each run, mostly in ample memory. */
  static JobDriver anyThresholds(Job job, Path folder, Random random) {
    return start(job, folder, random, AnyThresholds::new);
  }

  /** The same, and its runs often start again as if their changes had fanned out. */
  static JobDriver anyRestarts(Job job, Path folder, Random random) {
    return start(job, folder, random, AnyThresholds::withRestarts);
  }

  private static JobDriver start(
      Job job, Path folder, Random random, LongFunction<Supplier<Thresholds>> thresholds) {
    int partitions = 1 + random.nextInt(12);
    long memory = random.nextInt(5) == 0 ? 6 << 10 << random.nextInt(4) : 32 << 20;
    long seed = random.nextLong();
    return start(
        job,
        folder,
        partitions,
        memory,
        random,
        runner -> new WithThresholds(runner, thresholds.apply(seed)));
  }

  private static JobDriver start(
      Job job,
      Path folder,
      int partitions,
      long memory,
      Random random,
      UnaryOperator<Runner> wrap) {
    Store store = newStore(folder, partitions);
    long seed = random.nextLong();
    BlockCache cache = new BlockCache(CACHE_BUDGETS[Math.floorMod(seed, CACHE_BUDGETS.length)]);
    Runner threads = new ThreadRunner(store.storage(), 3, memory, cache);
    JobDriver driver = new JobDriver(job, store, wrap.apply(new AnyShards(threads, seed)));
    sliceBytesIn(folder).ifPresent(bytes -> driver.sendFilesOf(1 + bytes / 20));
    return driver;
  }

  /** Returns how many records a version keeps as differences. */
  static long differencesIn(Store store, long version) {
    State state = store.state(version);
    long count = 0;
    try (SegmentReader reader = new SegmentReader(store.storage())) {
      for (String set : state.blobs().keySet()) {
        ZSetCursor rows = reader.set(state.segments(set));
        for (int partition = 0; partition < store.partitions(); partition++) {
          for (rows.selectPartition(partition); rows.next(); ) {
            if (BlobPointer.isIn(rows.row(), rows.length())
                && BlobPointer.in(rows.row(), rows.length()).patch() != null) {
              count++;
            }
          }
        }
      }
    }
    return count;
  }

  /** Checks that the steps which {@code explain} lists add up to all that is saved. */
  static void checkExplainedBytes(JobDriver driver, Store store) {
    State state = store.state(store.head().number());
    assertThat(
            driver.engine().explain(driver.job()).steps().stream()
                .mapToLong(Explanation.Step::savedBytes)
                .sum())
        .isEqualTo(state.sets().keySet().stream().mapToLong(state::bytesOf).sum());
  }
}
