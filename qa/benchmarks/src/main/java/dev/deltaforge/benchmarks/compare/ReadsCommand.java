package dev.deltaforge.benchmarks.compare;

import dev.deltaforge.benchmarks.harness.DataFolders;
import dev.deltaforge.benchmarks.harness.Machine;
import dev.deltaforge.benchmarks.harness.Readers;
import dev.deltaforge.benchmarks.harness.ServerDriver;
import dev.deltaforge.benchmarks.harness.Workload;
import dev.deltaforge.benchmarks.meter.Meter;
import dev.deltaforge.client.Client;
import dev.deltaforge.client.Query;
import dev.deltaforge.corpus.Compression;
import dev.deltaforge.zset.Digest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures single-key reads from one server, at rest and while it publishes batch after batch. */
@Command(
    name = "reads",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false,
    description = "Read single keys of `pages`, at rest and beside back-to-back runs.")
public final class ReadsCommand implements Callable<Integer> {
  private static final int FILES = 8;
  private static final int ROWS_A_PAGE = 10_000;

  @Mixin final Setup setup = new Setup();

  @Option(names = "--loads", description = "What is published, back to back, beside the reads.")
  String loads = "dayx12";

  @Option(names = "--connections", description = "Each has one read under way at all times.")
  int connections = 64;

  @Option(names = "--seconds", description = "Of reading at rest, after as long to warm up.")
  int seconds = 15;

  @Option(names = "--rounds", description = "Each has a new store and a new server.")
  int rounds = 3;

  @Option(
      names = "--against",
      paramLabel = "FOLDER",
      description = "Another checkout or distribution, to take turns with.")
  Path against;

  private final List<String> table =
      new ArrayList<>(
          List.of(
              "| side | beside | reads a second | p50 ms | p99 ms | for s | found | core-µs a read |",
              "| --- | --- | --- | --- | --- | --- | --- | --- |"));
  private final Set<Map<String, Digest>> answers = new HashSet<>();

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    Path logs = setup.newFolder();
    Path scratch = logs.resolve("data");
    Machine machine = setup.announce(logs);
    try {
      List<Workload.Step> steps =
          setup.workload(loads, scratch, FILES, Compression.GZ).writeSteps(0);
      for (int round = 0; round < rounds; round++) {
        measure(Side.NEW, machine, scratch.resolve("store"), steps);
        if (against != null) {
          measure(Side.OLD, machine.running(against), scratch.resolve("store"), steps);
        }
      }
    } finally {
      DataFolders.delete(scratch);
    }
    table.forEach(System.out::println);
    return 0;
  }

  private void measure(Side side, Machine machine, Path store, List<Workload.Step> steps)
      throws IOException, InterruptedException, ExecutionException {
    try (Machine.Server server = machine.serve(store, List.of())) {
      // A meter of no processes does not wait for rest, so one run follows the other at once.
      ServerDriver driver = new ServerDriver(server.url(), new Meter(Map.of()), "auto");
      driver.publish(steps.get(0));
      List<String> keys = keys(server.url());
      Readers readers = new Readers(server.url(), keys, connections);
      Readers.Meanwhile rest = () -> Thread.sleep(Duration.ofSeconds(seconds).toMillis());
      double found = readers.during(rest).foundShare();
      ServerDriver.check(found == 1, "Only %s of the reads found their rows.", found);
      record(side, "nothing", server, readers, rest);
      if (side == Side.NEW) {
        Readers recent = new Readers(server.url(), keys, connections, "&at_least=1");
        recent.during(rest);
        record(side, "nothing, with at_least", server, recent, rest);
      }
      record(side, loads, server, readers, () -> steps.stream().skip(1).forEach(driver::publish));

      if (answers.isEmpty()) {
        driver.verify();
      }
      answers.add(driver.digests());
      ServerDriver.check(answers.size() == 1, "Two rounds have different tables: %s", answers);
    }
    DataFolders.delete(store);
  }

  private static List<String> keys(String url) {
    List<String> keys = new ArrayList<>();
    Client.connect(url)
        .forEachRow(
            Query.of("pages").withLimit(ROWS_A_PAGE), row -> keys.add(row.path("url").asText()));
    // The readers look for a key in JSON without parsing it.
    keys.removeIf(key -> key.chars().anyMatch(c -> c < ' ' || c > '~' || c == '"' || c == '\\'));
    return keys;
  }

  private void record(
      Side side, String beside, Machine.Server server, Readers readers, Readers.Meanwhile work)
      throws InterruptedException, ExecutionException {
    Duration before = server.process().info().totalCpuDuration().orElseThrow();
    Readers.Outcome reads = readers.during(work);
    Duration used = server.process().info().totalCpuDuration().orElseThrow().minus(before);
    String row =
        Report.format(
            "| %s | %s | %.0f | %.2f | %.2f | %.1f | %.3f | %.1f |",
            side,
            beside,
            reads.perSecond(),
            reads.p50Ms(),
            reads.p99Ms(),
            reads.seconds(),
            reads.foundShare(),
            used.toNanos() / 1e3 / (reads.perSecond() * reads.seconds()));
    System.err.println(row);
    table.add(row);
  }
}
