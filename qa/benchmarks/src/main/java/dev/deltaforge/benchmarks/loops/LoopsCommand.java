package dev.deltaforge.benchmarks.loops;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.benchmarks.harness.DataFolders;
import dev.deltaforge.benchmarks.harness.Machine;
import dev.deltaforge.benchmarks.harness.ServerDriver;
import dev.deltaforge.benchmarks.meter.Cost;
import dev.deltaforge.client.Client;
import dev.deltaforge.client.NewBatch;
import dev.deltaforge.protocol.Explanation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** After each series of changes, a full run must give the same table, and sets the yardstick. */
@Command(
    name = "loops",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Measure changes to a loop on one server, against a warm full run.")
public final class LoopsCommand implements Callable<Integer> {
  @Option(names = "--loops", split = ",", description = "Of: ${COMPLETION-CANDIDATES}.")
  List<Case> loops = List.of(Case.values());

  @Option(names = "--pages")
  int pages = 300_000;

  @Option(names = "--changes", split = ",", description = "Each is PERCENTxTIMES.")
  List<String> changes = List.of("0.04x12", "2x2", "25x2");

  @Option(names = "--mode")
  String mode = "auto";

  @Option(names = "--seed")
  long seed = 1;

  @Option(names = "--cores")
  int cores = 8;

  @Option(names = "--of", paramLabel = "CHECKOUT", description = "Measure this one instead.")
  Path of;

  enum Case {
    HOPS(0, 50),
    /** Its state is little more than the edges. */
    RANK_1(7, 1),
    RANK_10(7, 10),
    RANK_50(4, 50);

    final int bits;
    final int rounds;

    Case(int bits, int rounds) {
      this.bits = bits;
      this.rounds = rounds;
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path folder = Files.createTempDirectory("deltaforge-benchmark-");
    Machine here = new Machine(cores, "8g", folder.resolve("processes.log"));
    for (Case loop : loops) {
      Path data = Files.createDirectory(folder.resolve("data"));
      List<String> job =
          List.of(
              "--pipeline",
              LinkLoop.class.getName(),
              "--jar",
              here.ownJar().toString(),
              "--param",
              "bits=" + loop.bits,
              "--param",
              "rounds=" + loop.rounds);
      try (var server = (of == null ? here : here.running(of)).serve(data.resolve("store"), job);
          Client client = Client.connect(server.url())) {
        measure(loop, server, client, data.resolve("batch.jsonl"));
      } finally {
        DataFolders.delete(data);
      }
    }
    DataFolders.delete(folder);
    return 0;
  }

  private void measure(Case loop, Machine.Server server, Client client, Path file)
      throws IOException {
    LinkedPages graph = new LinkedPages(pages, seed);
    Cost build = publish(server, client, graph.writeAll(file), "full");
    long state =
        client.explain().steps().stream()
            .filter(it -> it.name().equals("loop"))
            .mapToLong(Explanation.Step::savedBytes)
            .sum();
    System.out.printf(
        Locale.ROOT,
        "%s: cold build %.1f core-s, state %.1f MB%n",
        loop,
        build.coreS(),
        state / 1e6);
    for (String change : changes) {
      double percent = Double.parseDouble(change.substring(0, change.indexOf('x')));
      List<Double> costs = new ArrayList<>();
      for (int left = Integer.parseInt(change.substring(change.indexOf('x') + 1));
          left > 0;
          left--) {
        costs.add(publish(server, client, graph.writeChange(file, percent / 100), mode).coreS());
      }
      JsonNode last = client.version(client.status().version());
      Cost full = server.meter().measure(() -> client.run("full"));
      JsonNode rerun = client.version(client.status().version());
      ServerDriver.check(
          last.get("tables").equals(rerun.get("tables")), "After %s a full run differs.", change);
      // The first third warms the JVM up. The mean has the compactions of the others in full.
      var warm = costs.stream().skip(costs.size() / 3).mapToDouble(it -> it).summaryStatistics();
      System.out.printf(
          Locale.ROOT,
          "%s %s%% (%s): %.2f core-s (%.2f to %.2f), full %.1f, share %.3f%n",
          loop,
          percent,
          last.at("/run/mode").asText(),
          warm.getAverage(),
          warm.getMin(),
          warm.getMax(),
          full.coreS(),
          warm.getAverage() / full.coreS());
    }
  }

  private static Cost publish(Machine.Server server, Client client, Path file, String mode) {
    return server
        .meter()
        .measure(
            () -> {
              client.submit(NewBatch.of("pages"), List.of(file));
              client.run(mode);
            });
  }
}
