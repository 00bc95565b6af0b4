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
import dev.deltaforge.faults.strike.Network;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.Callable;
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

  @Option(names = "--home", description = "The checkout or distribution to measure.")
  Path home = Path.of(System.getProperty("benchmark.root", "."));

  @Option(names = "--workers", description = "Each has one core.")
  int workers = 16;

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

  @Option(names = "--read-query", description = "Is added to each read, such as &at_least=1.")
  String readQuery = "";

  @Option(
      names = "--failures",
      split = ",",
      description = "Of ${COMPLETION-CANDIDATES}. To cut off, run under qa/fault-tests/isolated.")
  List<Failure> failures = new ArrayList<>();

  @Option(names = "--trials", description = "Of each failure.")
  int trials = 5;

  @Option(names = "--recovery", description = "Calm ticks after each failure.")
  int recovery = 5;

  @Option(names = "--set", description = "As for `cluster up`.")
  List<String> settings = new ArrayList<>();

  @Option(names = "--folder", description = "A new folder for the cluster, which is then kept.")
  Path kept;

  private Cluster cluster;
  private Crawlers crawlers;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    ServerDriver.check(
        slots >= 1 && slots <= 48 && ticks >= 1 && trials >= 1 && recovery >= 1,
        "--slots must be from 1 to 48, and --ticks, --trials and --recovery at least 1.");
    Path folder = kept == null ? Files.createTempDirectory("deltaforge-ticks") : kept;
    var shape = new Cluster.Shape(workers, partitions, "now", KEPT_VERSIONS);
    try (Cluster started = new Cluster(Cli.in(home), folder.resolve("cluster"), shape, settings)) {
      cluster = started;
      cluster.start(Map.of());
      crawlers = new Crawlers(cluster.servers(), Corpus.of(pages, seed), uploads);
      System.out.println("| | median | least | most |\n| --- | --- | --- | --- |");
      print("the build's runs, s", List.of(publish(crawlers.firstCrawl())), Times::runsS);
      print("the first tick's freshness, s", calmTicks(1 + warmups).subList(0, 1), Times::freshS);
      double usualS = measureCalmTicks();
      if (reads > 0) {
        measureReads();
      }
      Optional<Network> network =
          failures.contains(Failure.LEADER_CUT_OFF)
              ? Optional.of(new Network(Files.createTempDirectory("cgroups"), cluster.servers()))
              : Optional.empty();
      failures.forEach(failure -> measure(failure, network, usualS));
      crawlers.verify();
    } finally {
      if (kept == null) {
        DataFolders.delete(folder);
      }
    }
    return 0;
  }

  /** Returns the median wait from the last acknowledgement until a reader sees the tick. */
  private double measureCalmTicks() {
    Map<ProcessHandle, String> roles = new HashMap<>();
    for (Daemon daemon : cluster.daemons()) {
      roles.put(ProcessHandle.of(daemon.pid()).orElseThrow(), daemon.role());
    }
    Meter meter = new Meter(roles);
    List<Times> times = new ArrayList<>();
    List<Cost> costs = new ArrayList<>();
    for (int tick = 0; tick < ticks; tick++) {
      List<Crawlers.Upload> next = crawlers.nextTick(slots);
      costs.add(meter.during(() -> times.add(publish(next))));
    }
    print("uploads acknowledged, s", times, Times::acknowledgedS);
    print("a tick's runs, s", times, Times::runsS);
    print("of which stages", times, Times::stagesS);
    print("of which their slowest tasks", times, Times::slowestTasksS);
    print("freshness, s", times, Times::freshS);
    print("a tick's core-s", costs, Cost::coreS);
    for (String role : new TreeSet<>(roles.values())) {
      print("of which " + role + "s", costs, cost -> cost.coreSByRole().get(role));
    }
    return new Distribution(times, it -> it.freshS() - it.acknowledgedS()).percentile(50);
  }

  private void measureReads() throws InterruptedException, ExecutionException {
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
    Readers readers = new Readers(servers, skewed, CONNECTIONS, readQuery).paced(reads);
    readers.during(() -> calmTicks(3));
    List<Readers.Outcome> outcome = List.of(readers.during(() -> calmTicks(ticks)));
    print("reads a second", outcome, Readers.Outcome::perSecond);
    print("a read's p50, ms", outcome, Readers.Outcome::p50Ms);
    print("a read's p99, ms", outcome, Readers.Outcome::p99Ms);
  }

  /** Strikes just after the last acknowledgement, and cures once the tick is published. */
  private void measure(Failure failure, Optional<Network> network, double usualS) {
    List<Times> struck = new ArrayList<>();
    List<Times> after = new ArrayList<>();
    for (int trial = 0; trial < trials; trial++) {
      Daemon victim = failure.victim(cluster.daemons(), trial);
      String witness =
          cluster.servers().stream()
              .filter(url -> !url.equals(victim.url()))
              .toList()
              .get(trial % 2);
      Crawlers.Sent sent = crawlers.send(crawlers.nextTick(slots));
      Cure cure = failure.strike(victim, network);
      try {
        struck.add(crawlers.awaitAt(witness, sent));
      } finally {
        cure.apply();
      }
      cluster.start(Map.of());
      after.addAll(calmTicks(recovery));
      // To learn who is in charge by now.
      cluster.start(Map.of());
    }
    print(failure + ": extra wait, s", struck, it -> it.freshS() - it.acknowledgedS() - usualS);
    print("freshness of the ticks after, s", after, Times::freshS);
  }

  private List<Times> calmTicks(int count) {
    return Stream.generate(() -> publish(crawlers.nextTick(slots))).limit(count).toList();
  }

  private Times publish(List<Crawlers.Upload> tick) {
    Times times = crawlers.awaitAt(cluster.servers().get(1), crawlers.send(tick));
    Uninterruptibles.sleepUninterruptibly(REST);
    return times;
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
