package dev.deltaforge.benchmarks.compare;

import dev.deltaforge.benchmarks.baseline.Rerun;
import dev.deltaforge.benchmarks.harness.DataFolders;
import dev.deltaforge.benchmarks.harness.Machine;
import dev.deltaforge.benchmarks.harness.ServerDriver;
import dev.deltaforge.benchmarks.harness.Workload;
import dev.deltaforge.benchmarks.meter.Cost;
import dev.deltaforge.benchmarks.meter.Meter;
import dev.deltaforge.corpus.Compression;
import dev.deltaforge.store.sorted.Digest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The benchmark. It prints no result unless every answer was right. */
@Command(
    name = "benchmarks/run",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false,
    description =
        "Take a server through a crawl and its loads, in turns with a full rerun on Spark.")
public final class CompareCommand implements Callable<Integer> {
  @Mixin final Setup setup = new Setup();

  @Option(
      names = "--loads",
      description =
          "What follows the build, as for `generate`. Default: tickx48,dayx30,recrawl, and for the web also noisyx36.")
  String loads;

  @Option(names = "--warmups", description = "How many of the first ticks to report apart.")
  int warmups = 12;

  @Option(names = "--rounds", description = "Each has a new store, a new server, and then Spark.")
  int rounds = 3;

  @Option(names = "--partitions", description = "Default: as for `init`.")
  String partitions;

  @Option(names = "--mode", description = "Of each run: auto, incremental or full.")
  String mode = "auto";

  @Option(names = "--files", description = "In each batch.")
  int files = 8;

  @Option(names = "--compression", description = "Of batches: plain, gz or zst.")
  Compression compression = Compression.GZ;

  @Option(names = "--no-spark", description = "Skip the baseline, and check by `verify` instead.")
  boolean noSpark;

  @Option(
      names = "--servers",
      paramLabel = "URLS",
      description = "Drive these for one round. They need a new store and --every off.")
  String servers;

  @Option(
      names = "--pids",
      split = ",",
      paramLabel = "PID=ROLE",
      description = "With --servers: the processes to measure, with their descendants.")
  Map<Long, String> pids = Map.of();

  private final Report report = new Report();
  private Path logs;
  private Path data;

  @Override
  public Integer call() throws IOException, InterruptedException {
    logs = setup.newFolder();
    data = logs.resolve("data");
    String usual = setup.isWeb() ? "tickx48,dayx30,noisyx36,recrawl" : "tickx48,dayx30,recrawl";
    Workload crawl =
        new Workload(
            setup.corpus(loads == null ? usual : loads),
            data.resolve("batches"),
            files,
            compression);
    Machine machine = setup.announce(logs);
    try {
      compare(crawl, machine);
    } finally {
      DataFolders.delete(data);
    }
    System.out.println(report.table());
    report.tableByRole().ifPresent(System.out::println);
    System.out.println(report.summary());
    return 0;
  }

  private void compare(Workload crawl, Machine machine) throws IOException, InterruptedException {
    List<Workload.Step> steps = crawl.writeSteps(warmups);
    Path finalCrawl = noSpark ? null : crawl.writeFinalCrawl();
    for (int round = 0; round < (servers == null ? rounds : 1); round++) {
      Map<String, Digest> ours =
          servers == null ? driveOwnServer(steps, machine) : driveGivenServers(steps);
      if (!noSpark) {
        Rerun rerun = machine.rerun(finalCrawl, data.resolve("spark"));
        ServerDriver.check(
            ours.equals(rerun.digests()),
            "Our tables are %s, and Spark's %s.",
            ours,
            rerun.digests());
        record(Report.BASELINE, rerun.costs().get(0), data.resolve("spark"));
      }
    }
  }

  private Map<String, Digest> driveOwnServer(List<Workload.Step> steps, Machine machine)
      throws IOException, InterruptedException {
    List<String> options = partitions == null ? List.of() : List.of("--partitions", partitions);
    try (Machine.Server server = machine.serve(data.resolve("store"), options)) {
      return drive(steps, server.url(), server.meter());
    } finally {
      DataFolders.delete(data.resolve("store"));
    }
  }

  private Map<String, Digest> driveGivenServers(List<Workload.Step> steps) throws IOException {
    Map<ProcessHandle, String> roles = new HashMap<>();
    pids.forEach((pid, role) -> roles.put(ProcessHandle.of(pid).orElseThrow(), role));
    return drive(steps, servers, new Meter(roles));
  }

  private Map<String, Digest> drive(List<Workload.Step> steps, String urls, Meter meter)
      throws IOException {
    ServerDriver deltaForge = new ServerDriver(urls, meter, mode);
    for (Workload.Step step : steps) {
      record(step.load(), deltaForge.publish(step), data.resolve("store"));
      Files.writeString(
          logs.resolve("runs.jsonl"),
          deltaForge.lastRun() + "\n",
          StandardOpenOption.CREATE,
          StandardOpenOption.APPEND);
    }
    if (noSpark) {
      deltaForge.verify();
    }
    return deltaForge.digests();
  }

  private void record(String load, Cost cost, Path kept) {
    report.add(new Sample(load, cost, DataFolders.size(kept.toFile())));
    System.err.println(
        Report.format("%-10s %8.3f s %9.2f core-s", load, cost.wallS(), cost.coreS()));
  }
}
