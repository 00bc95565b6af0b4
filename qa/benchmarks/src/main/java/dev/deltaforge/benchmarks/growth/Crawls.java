package dev.deltaforge.benchmarks.growth;

import dev.deltaforge.benchmarks.harness.DataFolders;
import dev.deltaforge.benchmarks.harness.Machine;
import dev.deltaforge.benchmarks.harness.MemoryLimit;
import dev.deltaforge.benchmarks.harness.ServerDriver;
import dev.deltaforge.benchmarks.harness.Workload;
import dev.deltaforge.benchmarks.meter.Cost;
import dev.deltaforge.corpus.Compression;
import dev.deltaforge.corpus.Corpus;
import dev.deltaforge.corpus.Load;
import dev.deltaforge.corpus.Profile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * The scenarios on {@code webindex}. Each run must be incremental and find exactly the pages that
 * the generator changed, and the last version must equal a run from scratch.
 */
record Crawls(Environment environment) {
  private static final long SEED = 4;
  private static final int FILES = 8;
  private static final int KEPT_VERSIONS = 48;
  private static final int WARM_UP_TICKS = 20;

  /** What the script's default share of a 4 GiB machine comes to. */
  private static final String DENSE_HEAP = "2400m";

  private static final long GIB = 1L << 30;
  private static final String LIMIT = "dense: enforced memory, page cache included";

  private record Life(Cost build, Costs changes, long freshBytes, long lastBytes) {}

  private interface StoreAction {
    void run(Path store) throws IOException, InterruptedException;
  }

  /** About 400 changed pages each time, as in a tick on a million. */
  List<Figure> tenTimesTheCorpus() throws IOException, InterruptedException {
    Costs small = live(200_000, "day:0.2x60", 64).changes().warm();
    Costs large = live(2_000_000, "day:0.02x60", 64).changes().warm();
    return List.of(large.against(small, "the same changes on a 10× corpus", 1.5));
  }

  List<Figure> manyPartitions() throws IOException, InterruptedException {
    Costs few = live(1_000_000, "tickx60", 64).changes().warm();
    Costs many = live(1_000_000, "tickx60", 2000).changes().warm();
    return List.of(many.against(few, "a tick on 2,000 partitions against 64", 2));
  }

  List<Figure> oldAge() throws IOException, InterruptedException {
    Life life = live(1_000_000, "tickx" + (WARM_UP_TICKS + 300), 64);
    List<Cost> all = life.changes().all();
    Costs ticks = new Costs(all.subList(WARM_UP_TICKS, all.size()));
    return List.of(
        Figure.ratio(
            "300 ticks: p99 cost against the median",
            ticks.percentile(99, Cost::coreS),
            ticks.percentile(50, Cost::coreS),
            "core-s",
            2),
        Figure.ratio(
            "300 ticks: p99 wait against the median",
            ticks.percentile(99, Cost::wallS),
            ticks.percentile(50, Cost::wallS),
            "s",
            2),
        new Costs(ticks.all().subList(250, 300))
            .against(
                new Costs(ticks.all().subList(0, 50)),
                "the last 50 ticks against the first 50",
                Double.POSITIVE_INFINITY),
        Figure.ratio(
            "disk against a fresh build", life.lastBytes / 1e9, life.freshBytes / 1e9, "GB", 2));
  }

  /**
   * The ticks have one core, and the build as many as asked for. Both have 4 GiB for the server and
   * its page cache together, and the page cache is emptied of the store before each tick. Where no
   * cgroup can be made the scenario still runs, and misses its first figure.
   */
  List<Figure> dense() throws IOException, InterruptedException {
    Machine builder = environment.machine(DENSE_HEAP);
    Machine oneCore = new Machine(1, DENSE_HEAP, environment.log());
    MemoryLimit limit;
    try {
      limit = MemoryLimit.create(environment.cgroup(), 4 * GIB);
    } catch (IOException refused) {
      return dense(
          builder, oneCore, () -> new Figure(LIMIT, Double.NaN, 4, "NOT ENFORCED: " + refused));
    }
    try (limit) {
      return dense(
          builder.within(limit),
          oneCore.within(limit),
          () -> new Figure(LIMIT, 4, 4, "GiB; reached " + limit.timesReached() + " times"));
    }
  }

  private List<Figure> dense(Machine builder, Machine oneCore, Supplier<Figure> limit)
      throws IOException, InterruptedException {
    Life life = live(3_300_000, "tickx6", 64, builder, oneCore, Crawls::evict);
    double peak = Math.max(life.build.peakBytes(), life.changes.percentile(100, Cost::peakBytes));
    return List.of(
        limit.get(),
        Figure.noted("dense: build", life.build().wallS(), "s, for " + life.freshBytes + " bytes"),
        new Figure("dense: most resident memory", peak / GIB, 4, "GiB"),
        new Figure("dense: slowest tick", life.changes().percentile(100, Cost::wallS), 60, "s"),
        new Figure("dense: median tick", life.changes().percentile(50, Cost::wallS), 10, "s"));
  }

  private Life live(long pages, String loads, int partitions)
      throws IOException, InterruptedException {
    Machine machine = environment.machine(Environment.USUAL_HEAP);
    return live(pages, loads, partitions, machine, machine, store -> {});
  }

  private Life live(
      long pages,
      String loads,
      int partitions,
      Machine builder,
      Machine machine,
      StoreAction beforeEach)
      throws IOException, InterruptedException {
    environment.clear();
    Corpus corpus =
        new Corpus(environment.scaled(pages), SEED, Load.parse(loads), Profile.SYNTHETIC);
    List<Workload.Step> steps =
        new Workload(corpus, environment.data().resolve("batches"), FILES, Compression.ZST)
            .writeSteps(0);
    List<String> init = List.of("--partitions", "" + partitions);
    ServerDriver driver;
    Cost build;
    long freshBytes;
    try (Machine.Server server = builder.serve(environment.store(), init)) {
      driver = new ServerDriver(server.url(), server.meter().continuous(), "incremental");
      build = publish(driver, steps.get(0));
      freshBytes = cleanBytes(driver);
    }
    Life life;
    try (Machine.Server server = machine.resume(environment.store(), List.of())) {
      driver = driver.movedTo(server);
      List<Cost> costs = new ArrayList<>();
      for (Workload.Step step : steps.subList(1, steps.size())) {
        beforeEach.run(environment.store());
        costs.add(publish(driver, step));
        ServerDriver.check(
            driver.lastRun().path("mode").asText().equals("incremental"), "A run was full.");
      }
      life = new Life(build, new Costs(costs), freshBytes, cleanBytes(driver));
    }
    new Machine(Integer.MAX_VALUE, Environment.USUAL_HEAP, environment.log())
        .verify(environment.store());
    return life;
  }

  private static Cost publish(ServerDriver driver, Workload.Step step) {
    Cost cost = driver.publish(step);
    System.err.println(step.load() + " " + cost);
    return cost;
  }

  private long cleanBytes(ServerDriver driver) {
    driver.clean(KEPT_VERSIONS);
    return DataFolders.size(environment.store().toFile());
  }

  /** Needs no privilege: {@code dd} advises the kernel to drop each file's pages. */
  private static void evict(Path store) throws IOException, InterruptedException {
    String[] command =
        "find . -type f -exec dd if={} iflag=nocache count=0 status=none ;".split(" ");
    new ProcessBuilder(command).directory(store.toFile()).start().waitFor();
  }
}
