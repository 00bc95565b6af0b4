package dev.deltaforge.benchmarks.cluster;

import static dev.deltaforge.benchmarks.cluster.Target.row;
import static dev.deltaforge.benchmarks.cluster.TickStream.secondsSince;
import static dev.deltaforge.benchmarks.harness.ServerDriver.check;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.Lists;
import dev.deltaforge.benchmarks.baseline.DuckDbCommand;
import dev.deltaforge.benchmarks.cluster.NoisyCrawl.Archive;
import dev.deltaforge.benchmarks.cluster.TickStream.Tick;
import dev.deltaforge.benchmarks.harness.DataFolders;
import dev.deltaforge.benchmarks.harness.ServerDriver;
import dev.deltaforge.benchmarks.meter.Distribution;
import dev.deltaforge.client.Client;
import dev.deltaforge.faults.product.Daemon;
import dev.deltaforge.faults.product.Shell;
import dev.deltaforge.faults.product.StoreAccess;
import dev.deltaforge.faults.strike.Signals;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Keeps a cluster as busy as a crawl of billions of pages does, with caches that hold little of its
 * store. At the end, every table must equal a rerun on DuckDB of what was last fetched.
 */
@Command(
    name = "sustained",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false,
    description = "Send noisy pages in WARC to a local cluster without rest, through hard cases.")
public final class SustainedCommand implements Callable<Integer> {
  private static final int STORED_BYTES_A_PAGE = 40_000;
  private static final int DISK_CACHE_OVER_BLOCK_CACHE = 16;
  private static final int DEFAULT_KEEP = 48;
  private static final int USUAL_TICKS = 10;
  private static final int PERIODS = 6;
  private static final List<String> OF_A_MACHINE = List.of("worker", "ingest");

  enum Case {
    /** The backlog and the disk must level off. */
    STEADY,
    /** Fetches that have piled up arrive in any order, as a worker dies. */
    BACKLOG,
    /** A new parser is built while the largest site changes its template. */
    DEPLOYMENT
  }

  @Parameters(arity = "1..*", description = "Any of ${COMPLETION-CANDIDATES}, in turn.")
  List<Case> cases;

  @Mixin Target target;

  @Option(names = "--pages")
  long pages = 24_000;

  @Option(names = "--seed")
  long seed = 1;

  @Option(names = "--rate", description = "MB of pages a second, for each worker.")
  double rate = 6.1;

  @Option(names = "--cache-percent", description = "All workers' caches, of a fresh store.")
  double cachePercent = 6;

  @Option(names = "--uploads-a-tick", description = "For each worker. One has 250 pages.")
  int uploadsATick = 1;

  @Option(
      names = "--pin-from",
      paramLabel = "CPU",
      description = "After the build, confine each worker with its ingest process to one CPU.")
  Integer firstCpu;

  @Option(names = "--steady-minutes")
  double steadyMinutes = 30;

  @Option(names = "--backlog-minutes")
  double backlogMinutes = 10;

  private Path work;
  private NoisyCrawl crawl;
  private Client client;
  private TickStream ticks;

  @Override
  public Integer call() throws Exception {
    check(target.urls.isEmpty(), "This load starts its own cluster, so it takes no --urls.");
    long cacheBytes = (long) (pages * STORED_BYTES_A_PAGE * cachePercent / 100 / target.workers);
    List<String> caches =
        List.of(
            "spark.deltaforge.cache.size=" + cacheBytes,
            "spark.deltaforge.lookupCache.size=" + cacheBytes / DISK_CACHE_OVER_BLOCK_CACHE);
    work = Files.createTempDirectory("deltaforge-sustained");
    try (Target cluster = target) {
      crawl = new NoisyCrawl(pages, seed, work);
      client = Client.connect(String.join(",", cluster.start(DEFAULT_KEEP, caches)));
      ticks =
          new TickStream(
              client,
              crawl,
              uploadsATick * target.workers,
              rate * 1e6 * target.workers,
              this::diskBytes);
      row("the build, s", ticks.publish(crawl.next(crawl.fetchesARound())));
      if (firstCpu != null) {
        OF_A_MACHINE.forEach(role -> pin(target.daemons(role)));
      }
      for (Case each : cases) {
        measure(each);
      }
      var published = ServerDriver.digestsOf(client, client.status().version());
      var expected = DuckDbCommand.digestsOf(crawl.writeLatest(), work);
      check(published.equals(expected), "The tables are %s, not %s.", published, expected);
      System.out.println("All tables equal the rerun's.");
    } finally {
      DataFolders.delete(work);
    }
    return 0;
  }

  /** Otherwise a worker's compiler, and its second task, would run on cores that it has not. */
  private void pin(List<Daemon> daemons) {
    for (int i = 0; i < daemons.size(); i++) {
      for (ProcessHandle process : daemons.get(i).processes()) {
        Shell.attempt(Map.of(), "taskset", "-apc", firstCpu + i, process.pid()).output();
      }
    }
  }

  private void measure(Case which) {
    System.out.printf("%n| %s | |%n| --- | --- |%n", which);
    long start = System.nanoTime();
    switch (which) {
      case STEADY ->
          target
              .measure(this::steady)
              .print("busy cores for each worker", secondsSince(start) * target.workers);
      case BACKLOG -> backlog();
      case DEPLOYMENT -> deployment();
    }
  }

  private void steady() {
    long start = System.nanoTime();
    List<Tick> all = ticks.send("steady", count -> secondsSince(start) < 60 * steadyMinutes);
    int number = 0;
    for (List<Tick> period : Lists.partition(all, (all.size() + PERIODS - 1) / PERIODS)) {
      String name = "period " + ++number;
      printWaits(name, period);
      row(name + ": most batches pending", new Distribution(period, Tick::pending).percentile(100));
      row(name + ": mean GB on DataNodes", new Distribution(period, Tick::diskBytes).mean() / 1e9);
    }
  }

  private void backlog() {
    List<Archive> backlog = new ArrayList<>();
    double bytes = 60 * backlogMinutes * ticks.bytesASecond();
    while (backlog.stream().mapToLong(Archive::pageBytes).sum() < bytes) {
      backlog.addAll(crawl.next(2 * target.workers));
    }
    Collections.shuffle(backlog, new Random(seed));
    long accepted = client.status().accepted();
    CompletableFuture<Double> drained = TickStream.inBackground(() -> ticks.publish(backlog));
    var meanwhile =
        TickStream.inBackground(() -> ticks.send("draining", count -> !drained.isDone()));
    // The machine dies with uploads and a run under way.
    Target.awaitPublished(client, accepted + 1);
    var unused =
        Signals.kill(OF_A_MACHINE.stream().map(role -> target.daemons(role).get(0)).toList());
    row("the backlog is published, s", drained.join());
    printWaits("draining", meanwhile.join());
    printWaits("afterwards", ticks.send("afterwards", count -> count < USUAL_TICKS));
  }

  private void deployment() {
    double usualS =
        printWaits("usual", ticks.send("usual", count -> count * uploadsATick < USUAL_TICKS));
    StoreAccess store = target.access();
    store.cli().json("deploy", store.location(), "--pipeline=webindex", "--jar=" + newParser());
    long start = System.nanoTime();
    crawl.changeTheGiantsTemplate();
    CompletableFuture<Double> live = TickStream.inBackground(() -> awaitCutover(start));
    List<Tick> during =
        ticks.send(
            "deploying",
            count -> !live.isDone() || count * ticks.uploadsATick() < crawl.fetchesARound());
    row("the new job is live, s", live.join());
    printWaits("deploying", during);
    row(
        "longest wait over the usual",
        new Distribution(during, Tick::waitS).percentile(100) / usualS);
  }

  private double awaitCutover(long startNanos) {
    for (var status = client.status(); status.deployment() != null; ) {
      String state = status.deployment().path("state").asText();
      check(state.equals("building"), "The deployment has ended: %s", status.deployment());
      status = client.awaitAfter(status.version());
    }
    return secondsSince(startNanos);
  }

  /** Returns the job's jars, with a parser whose code differs and whose results do not. */
  private Path newParser() {
    try {
      Path built = target.home.resolve("dist/target/deltaforge");
      Path jars = Files.createTempDirectory(work, "job");
      for (Path jar :
          DataFolders.list((Files.exists(built) ? built : target.home).resolve("lib/jobs"))) {
        try (FileSystem zip =
            FileSystems.newFileSystem(Files.copy(jar, jars.resolve(jar.getFileName())))) {
          Path parser = zip.getPath("dev/deltaforge/examples/webindex/Page.class");
          if (Files.exists(parser)) {
            String code = Files.readString(parser, ISO_8859_1);
            Files.writeString(parser, code.replace("Page.java", "Next.java"), ISO_8859_1);
          }
        }
      }
      return jars;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the median. */
  private static double printWaits(String phase, List<Tick> sent) {
    Distribution waits = new Distribution(sent, Tick::waitS);
    row(phase + ": median wait, s", waits.percentile(50));
    row(phase + ": longest wait, s", waits.percentile(100));
    return waits.percentile(50);
  }

  private long diskBytes() {
    return target.daemons("datanode").stream()
        .mapToLong(daemon -> DataFolders.size(daemon.folder().toFile()))
        .sum();
  }
}
