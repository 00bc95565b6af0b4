package dev.deltaforge.benchmarks.cluster;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.deltaforge.benchmarks.cluster.Crawlers.Times;
import dev.deltaforge.benchmarks.harness.DataFolders;
import dev.deltaforge.benchmarks.harness.Readers;
import dev.deltaforge.benchmarks.harness.ServerDriver;
import dev.deltaforge.benchmarks.meter.Cost;
import dev.deltaforge.benchmarks.meter.Distribution;
import dev.deltaforge.benchmarks.meter.Meter;
import dev.deltaforge.client.Client;
import dev.deltaforge.client.Query;
import dev.deltaforge.corpus.Corpus;
import dev.deltaforge.faults.product.Cli;
import dev.deltaforge.faults.product.Cluster;
import dev.deltaforge.faults.product.Daemon;
import dev.deltaforge.faults.strike.Cure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Measures ticks on a cluster that publishes on arrival, and what each failure adds to one. */
@Command(
    name = "ticks",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false,
    description =
        "Time ticks on a cluster of this machine: calm, beside reads, and under failures.")
public final class TicksCommand implements Callable<Integer> {
  private static final int KEPT_VERSIONS = 48;
  private static final int KEYS = 10_000;
  private static final int CONNECTIONS = 96;

  /** After a tick, so that its compaction and clean-up count toward its cost. */
  private static final Duration REST = Duration.ofSeconds(2);

  private static final Duration LONGEST_REPAIR = Duration.ofMinutes(15);

  @Option(names = "--home", description = "The checkout or distribution to measure.")
  Path home = Path.of(System.getProperty("benchmark.root", "."));

  @Option(names = "--workers", description = "Each has one core.")
  int workers = 16;

  @Option(names = "--spares", description = "Further workers, which small runs leave idle.")
  int spares;

  @Option(names = "--pages")
  long pages = 400_000;

  @Option(names = "--seed")
  long seed = 1;

  @Option(names = "--partitions")
  int partitions = 2000;

  @Option(names = "--uploads", description = "How many a tick has, all at once.")
  int uploads = 96;

  @Option(names = "--slots", description = "How many 48ths of the pages a tick refetches.")
  int slots = 12;

  @Option(names = "--warmups", description = "Ticks after the first that are not counted.")
  int warmups = 8;

  @Option(names = "--ticks", description = "Calm ticks that are counted.")
  int ticks = 10;

  @Option(
      names = "--reads",
      description = "Reads a second, beside as many ticks again. 0 for none.")
  int reads = 2000;

  @Option(
      names = "--failures",
      split = ",",
      description = "Of ${COMPLETION-CANDIDATES}. Links and disks need qa/fault-tests/isolated.")
  List<Failure> failures = new ArrayList<>();

  @Option(names = "--trials", description = "Of each failure.")
  int trials = 5;

  @Option(
      names = "--recovery",
      description = "Ticks after each failure, and beside a slow machine.")
  int recovery = 3;

  @Option(names = "--set", description = "As for `cluster up`.")
  List<String> settings = new ArrayList<>();

  @Option(names = "--folder", description = "A new folder for the cluster, which is then kept.")
  Path kept;

  private Cluster cluster;
  private Crawlers crawlers;
  private Machines machines;

  /** The medians of the calm ticks: their freshness, and its part after the acknowledgements. */
  private double usualFreshS;

  private double usualWaitS;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    ServerDriver.check(
        slots >= 1 && slots <= 48 && ticks >= 1 && trials >= 1 && recovery >= 1,
        "--slots must be from 1 to 48, and --ticks, --trials and --recovery at least 1.");
    Path folder = kept == null ? Files.createTempDirectory("deltaforge-ticks") : kept;
    if (spares > 0) {
      settings.add(0, "spark.deltaforge.preferredWorkers=" + workers);
    }
    var shape = new Cluster.Shape(workers + spares, partitions, "now", KEPT_VERSIONS);
    cluster = new Cluster(Cli.in(home), folder.resolve("cluster"), shape, settings);
    machines = new Machines(cluster, workers);
    try {
      boolean hasZones = cluster.useZones(Machines.ZONES);
      if (failures.contains(Failure.SLOW_LINK)) {
        Machines.useSmallPackets();
      }
      if (failures.contains(Failure.SLOW_DISK)) {
        machines.addDisks(folder.resolve("cluster"), trials);
      }
      cluster.start(Map.of());
      measureAll(hasZones);
    } finally {
      cluster.close();
      machines.removeDisks();
      if (kept == null) {
        DataFolders.delete(folder);
      }
    }
    return 0;
  }

  private void measureAll(boolean hasZones)
      throws IOException, InterruptedException, ExecutionException {
    crawlers = new Crawlers(cluster.servers(), Corpus.of(pages, seed), uploads);
    System.out.println("| | median | least | most |\n| --- | --- | --- | --- |");
    print("the build's runs, s", List.of(publish(crawlers.firstCrawl())), Times::runsS);
    List<Times> first = calmTicks(1 + warmups).subList(0, 1);
    measureCalmTicks();
    print("the first tick: times a warm one", first, it -> it.freshS() / usualFreshS);
    if (reads > 0) {
      measureReads("with at_least", "&at_least=1");
      measureReads("of the newest version", "");
    }
    for (Failure failure : failures) {
      if (failure == Failure.ZONE_LOST && !hasZones) {
        System.out.println("| " + failure + ": this release has no zones | | | |");
      } else if (failure.isSlowness()) {
        measureSlowness(failure);
      } else {
        measureLoss(failure);
      }
    }
    crawlers.verify();
  }

  private void measureCalmTicks() {
    Map<ProcessHandle, String> roles = new HashMap<>();
    for (Daemon daemon : cluster.daemons()) {
      roles.put(ProcessHandle.of(daemon.pid()).orElseThrow(), daemon.role());
    }
    Meter meter = new Meter(roles);
    List<Times> times = new ArrayList<>();
    List<Cost> costs = new ArrayList<>();
    for (int tick = 0; tick < ticks; tick++) {
      List<Crawlers.Upload> next = crawlers.nextTick(slots);
      costs.add(
          meter.during(
              () -> {
                times.add(publish(next));
                Uninterruptibles.sleepUninterruptibly(REST);
              }));
    }
    print("uploads acknowledged, s", times, Times::acknowledgedS);
    print("a tick's runs, s", times, Times::runsS);
    print("of which stages", times, Times::stagesS);
    print("of which their slowest tasks", times, Times::slowestTasksS);
    print("trigger, commit and notification, s", times, it -> it.waitS() - it.stagesS());
    print("freshness, s (the most is its p99)", times, Times::freshS);
    print("a tick's core-s", costs, Cost::coreS);
    for (String role : new TreeSet<>(roles.values())) {
      print("of which " + role + "s", costs, cost -> cost.coreSByRole().get(role));
    }
    usualFreshS = new Distribution(times, Times::freshS).percentile(50);
    usualWaitS = new Distribution(times, Times::waitS).percentile(50);
  }

  private void measureReads(String kind, String query)
      throws InterruptedException, ExecutionException {
    String servers = String.join(",", cluster.servers());
    List<String> keys =
        Client.connect(servers).rows(Query.of("pages").withLimit(KEYS)).rows().stream()
            .map(row -> row.path("url").asText())
            .filter(key -> key.matches("[\\w:/.?=-]+"))
            .toList();
    // Zipf's law: the key of rank n is read 1/n as often as the first.
    List<String> skewed = new ArrayList<>();
    for (int rank = 1; rank <= keys.size(); rank++) {
      skewed.addAll(Collections.nCopies(keys.size() / rank, keys.get(rank - 1)));
    }
    Readers readers = new Readers(servers, skewed, CONNECTIONS, query).paced(reads);
    readers.during(() -> calmTicks(2));
    // To generate a tick takes all cores of the readers' own process.
    var ready = Stream.generate(() -> crawlers.nextTick(slots)).limit(ticks).toList();
    List<Readers.Outcome> outcome = List.of(readers.during(() -> ready.forEach(this::publish)));
    print("reads a second, " + kind, outcome, Readers.Outcome::perSecond);
    print("their p50, ms", outcome, Readers.Outcome::p50Ms);
    print("their p99, ms", outcome, Readers.Outcome::p99Ms);
  }

  /** Strikes just after the last acknowledgement, and cures once the tick is published. */
  private void measureLoss(Failure failure) throws IOException {
    List<Times> struck = new ArrayList<>();
    List<Times> returns = new ArrayList<>();
    for (int trial = 0; trial < trials; trial++) {
      if (failure == Failure.ZONE_LOST) {
        awaitReplicas();
      }
      List<Daemon> victims = machines.victims(failure, trial);
      List<String> witnesses = new ArrayList<>(cluster.servers());
      victims.forEach(victim -> witnesses.remove(victim.url()));
      Crawlers.Sent sent = crawlers.send(crawlers.nextTick(slots));
      Cure cure = machines.strike(failure, victims);
      try {
        struck.add(crawlers.awaitAt(witnesses.get(trial % 2), sent));
      } finally {
        cure.apply();
      }
      returns.add(slowestTickOfReturn(witnesses.get(0)));
    }
    print(failure + ": extra wait, s", struck, it -> it.waitS() - usualWaitS);
    print("and as it comes back: extra, s", returns, it -> it.freshS() - usualFreshS);
  }

  /** Ticks go on while the daemons start, and for a while after the cluster is healthy. */
  private Times slowestTickOfReturn(String witness) {
    var healthy = CompletableFuture.runAsync(() -> cluster.start(Map.of()));
    List<Times> times = new ArrayList<>();
    while (!healthy.isDone()) {
      times.add(crawlers.awaitAt(witness, crawlers.send(crawlers.nextTick(slots))));
    }
    healthy.join();
    times.addAll(calmTicks(recovery));
    // To learn who is in charge by now.
    cluster.start(Map.of());
    return Collections.max(times, Comparator.comparingDouble(Times::freshS));
  }

  /** Strikes just before a tick's first upload, and lets the fault last for further ticks. */
  private void measureSlowness(Failure failure) throws IOException {
    List<Times> first = new ArrayList<>();
    List<Times> later = new ArrayList<>();
    for (int trial = 0; trial < trials; trial++) {
      List<Crawlers.Upload> tick = crawlers.nextTick(slots);
      Cure cure = machines.strike(failure, machines.victims(failure, trial));
      try {
        first.add(publish(tick));
        later.addAll(calmTicks(recovery));
      } finally {
        cure.apply();
      }
      cluster.start(Map.of());
      calmTicks(1);
    }
    print(failure + ": times a calm tick, at first", first, it -> it.freshS() / usualFreshS);
    print("and then", later, it -> it.freshS() / usualFreshS);
    print("of which until acknowledged", later, it -> it.acknowledgedS() / usualFreshS);
  }

  /** Another zone may be lost only once the last one's replicas have been made again. */
  private void awaitReplicas() {
    long deadline = System.nanoTime() + LONGEST_REPAIR.toNanos();
    while (!cluster.isFullyReplicated()) {
      ServerDriver.check(System.nanoTime() < deadline, "HDFS has not made up for lost replicas.");
      Uninterruptibles.sleepUninterruptibly(REST);
    }
  }

  private List<Times> calmTicks(int count) {
    return Stream.generate(() -> publish(crawlers.nextTick(slots))).limit(count).toList();
  }

  private Times publish(List<Crawlers.Upload> tick) {
    return crawlers.awaitAt(cluster.servers().get(1), crawlers.send(tick));
  }

  private static <T> void print(String name, List<T> samples, ToDoubleFunction<T> measure) {
    var all = new Distribution(samples, measure);
    System.out.printf(
        Locale.ROOT,
        "| %s | %.2f | %.2f | %.2f |%n",
        name,
        all.percentile(50),
        all.percentile(0),
        all.percentile(100));
  }
}
