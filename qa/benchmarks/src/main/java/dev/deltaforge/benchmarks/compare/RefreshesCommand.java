package dev.deltaforge.benchmarks.compare;

import dev.deltaforge.benchmarks.baseline.Rerun;
import dev.deltaforge.benchmarks.harness.DataFolders;
import dev.deltaforge.benchmarks.harness.Machine;
import dev.deltaforge.benchmarks.harness.ServerDriver;
import dev.deltaforge.benchmarks.harness.Workload;
import dev.deltaforge.benchmarks.harness.Workload.Step;
import dev.deltaforge.benchmarks.meter.Cost;
import dev.deltaforge.benchmarks.meter.Meter;
import dev.deltaforge.corpus.Compression;
import dev.deltaforge.corpus.Load;
import dev.deltaforge.zset.Digest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Compares what builds pay for each kind of refresh. All servers are up at once on the same cores
 * and take each batch in turn, so a change in the machine's speed strikes them alike.
 */
@Command(
    name = "refreshes",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false,
    description = "Measure ticks, days and recrawls, alone or as shares of another checkout's.")
public final class RefreshesCommand implements Callable<Integer> {
  private static final int FILES = 8;

  @Mixin final Setup setup = new Setup();

  @Option(
      names = "--against",
      paramLabel = "FOLDER",
      split = ",",
      description = "Other checkouts or distributions, which take each batch in turn.")
  List<Path> against = List.of();

  @Option(
      names = "--of",
      paramLabel = "FOLDER",
      description = "The checkout or distribution to measure, if not this one.")
  Path measured;

  @Option(names = "--ignore-noise", description = "Give it, but not the other, noise=ignore.")
  boolean ignoresNoise;

  @Option(names = "--idle", paramLabel = "SECONDS", description = "Measure the idle servers last.")
  int idleS;

  @Option(
      names = "--loads",
      description = "As for `generate`. Each item gets a line, so repeat a load to warm up.")
  String loads = "tickx48,tickx48,dayx2,dayx6,recrawl,recrawlx3";

  @Option(names = "--duckdb", description = "Also time DuckDB's warm rerun of the final crawl.")
  boolean duckdb;

  @Option(names = "--warm-builds", description = "Then empty the stores and build, so many times.")
  int warmBuilds;

  private record Running(
      Path store, Meter meter, ServerDriver driver, boolean ignoresNoise, List<Cost> costs) {
    double send(Step step) {
      return driver.send(ignoresNoise ? step.uncounted() : step);
    }

    double meanCoreS() {
      return costs.stream().mapToDouble(Cost::coreS).average().orElseThrow();
    }

    double meanWaitS() {
      return costs.stream().mapToDouble(Cost::wallS).average().orElseThrow();
    }

    String summary() {
      return Report.format(
          "%.3f core-s, %.3f s, %.1f MB written, %d MB of memory, %d MB of disk",
          meanCoreS(),
          meanWaitS(),
          costs.stream().mapToDouble(Cost::writtenBytes).average().orElseThrow() / 1e6,
          costs.get(costs.size() - 1).peakBytes() / 1_000_000,
          DataFolders.size(store.toFile()) / 1_000_000);
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path logs = setup.newFolder();
    Path scratch = logs.resolve("data");
    Machine machine = setup.announce(logs);
    List<Machine> builds = new ArrayList<>();
    against.forEach(checkout -> builds.add(machine.running(checkout)));
    builds.add(measured == null ? machine : machine.running(measured));
    try {
      Workload workload = setup.workload(loads, scratch, FILES, Compression.GZ);
      Map<String, Digest> tables = serve(builds, workload.writeSteps(0).iterator(), scratch);
      if (duckdb) {
        Path crawl = workload.writeFinalCrawl();
        Rerun rerun = machine.rerun("duckdb", crawl, scratch.resolve("duckdb"), "--direct");
        ServerDriver.check(rerun.digests().equals(tables), "DuckDB's tables differ from ours.");
        System.out.println(Report.format("duckdb: %.1f core-s", rerun.costs().get(0).coreS()));
      }
    } finally {
      DataFolders.delete(scratch);
    }
    return 0;
  }

  /** Takes a new store of each build through all loads, and returns the digests after them. */
  private Map<String, Digest> serve(List<Machine> builds, Iterator<Step> steps, Path scratch)
      throws IOException, InterruptedException {
    List<Machine.Server> processes = new ArrayList<>();
    List<Running> servers = new ArrayList<>();
    try {
      for (Machine build : builds) {
        Path store = scratch.resolve("store-" + servers.size());
        boolean ignores = ignoresNoise && servers.size() == builds.size() - 1;
        Machine.Server server =
            build.serve(store, ignores ? List.of("--param", "noise=ignore") : List.of());
        processes.add(server);
        Meter meter = server.meter();
        ServerDriver driver = new ServerDriver(server.url(), meter, "auto");
        servers.add(new Running(store, meter, driver, ignores, new ArrayList<>()));
      }
      List<Running> inOrder = List.copyOf(servers);
      Running ours = inOrder.get(inOrder.size() - 1);
      Step firstCrawl = steps.next();
      publish(firstCrawl, servers);
      report("build", inOrder);
      for (String load : loads.split(",", -1)) {
        Load.parse(load).forEach(batch -> publish(steps.next(), servers));
        report(load, inOrder);
      }
      if (idleS > 0) {
        idle(inOrder);
      }
      ours.driver.verify();
      Map<String, Digest> tables = ours.driver.digests();
      System.out.println("digest of all tables: " + Integer.toHexString(tables.hashCode()));
      Path noLines = Files.createFile(scratch.resolve("empty.jsonl"));
      for (int build = 0; build < warmBuilds; build++) {
        servers.forEach(server -> server.driver.empty(noLines));
        publish(firstCrawl, servers);
        report("warm build", inOrder);
      }
      return tables;
    } finally {
      processes.forEach(Machine.Server::close);
    }
  }

  /** A server is charged all that it has used since the batch before, its clean-up included. */
  private static void publish(Step step, List<Running> servers) {
    double[] waitsS = servers.stream().mapToDouble(server -> server.send(step)).toArray();
    servers.forEach(server -> DataFolders.awaitCleanUp(server.store));
    List<Cost> costs = Meter.sinceLastRest(servers.stream().map(Running::meter).toList(), waitsS);
    for (int i = 0; i < servers.size(); i++) {
      servers.get(i).costs.add(costs.get(i));
    }
    ServerDriver.check(
        servers.stream().map(server -> server.driver.digests()).distinct().count() == 1,
        "The servers' tables differ after a %s.",
        step.load());
    Collections.rotate(servers, 1);
  }

  private void idle(List<Running> servers) throws InterruptedException {
    List<Meter> meters = servers.stream().map(Running::meter).toList();
    TimeUnit.SECONDS.sleep(idleS);
    List<Cost> costs = Meter.sinceLastRest(meters, new double[meters.size()]);
    for (int i = 0; i < servers.size(); i++) {
      servers.get(i).costs.add(costs.get(i));
    }
    report("idle for " + idleS + " s", servers);
  }

  /** Prints the first server's costs, and each other's with its shares of the first's. */
  private static void report(String load, List<Running> servers) {
    Running first = servers.get(0);
    StringJoiner line = new StringJoiner("; ", load + ": ", "").add(first.summary());
    for (Running other : servers.subList(1, servers.size())) {
      line.add(
          Report.format(
              "share %.2f, of the wait %.2f: %s",
              other.meanCoreS() / first.meanCoreS(),
              other.meanWaitS() / first.meanWaitS(),
              other.summary()));
    }
    System.out.println(line);
    servers.forEach(server -> server.costs.clear());
  }
}
