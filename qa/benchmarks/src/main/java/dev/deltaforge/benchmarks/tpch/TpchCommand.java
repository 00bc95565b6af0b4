package dev.deltaforge.benchmarks.tpch;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.benchmarks.harness.DataFolders;
import dev.deltaforge.benchmarks.harness.Machine;
import dev.deltaforge.benchmarks.harness.ServerDriver;
import dev.deltaforge.benchmarks.meter.Cost;
import dev.deltaforge.benchmarks.meter.Meter;
import dev.deltaforge.client.Client;
import dev.deltaforge.client.NewBatch;
import dev.deltaforge.client.Query;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Builds and refreshes {@link TpchJob} on a new server, and holds each version against DuckDB. */
@Command(
    name = "tpch",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false,
    description = "Measure six queries of TPC-H: a build from Parquet, and refreshes.")
public final class TpchCommand implements Callable<Integer> {
  @Option(names = "--scale", description = "TPC-H's scale factor. 1 is 8.7 million rows.")
  double scale = 1;

  @Option(names = "--refreshes", description = "Each replaces 0.1%% of the orders.")
  int refreshes = 20;

  @Option(names = "--rounds", description = "How often each checkout is measured.")
  int rounds = 1;

  @Option(names = "--seed", description = "Picks the orders of each refresh.")
  long seed = ThreadLocalRandom.current().nextInt(1_000_000);

  @Option(names = "--cores")
  int cores = 8;

  @Option(names = "--heap")
  String heap = "8g";

  @Option(names = "--work", paramLabel = "FOLDER", description = "For the data and the logs.")
  Path work = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--of",
      paramLabel = "CHECKOUT",
      split = ",",
      description = "What to measure. Their servers take each load in turn.")
  List<Path> checkouts = List.of(Path.of(System.getProperty("benchmark.root", ".")));

  /** The files of one version by input, and DuckDB's answers to the queries. */
  private record Load(Map<String, List<Path>> files, List<List<String>> answers) {}

  private Path logs;

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    logs =
        Files.createTempDirectory(
            Files.createDirectories(work.toAbsolutePath()), "deltaforge-benchmark-");
    System.err.printf("Seed %d. Logs, with the report of each run: %s%n", seed, logs);
    System.out.println("checkout,build_s,build_core_s,of_which_upload,refresh_s,refresh_core_s");
    Machine here = new Machine(cores, heap, logs.resolve("processes.log"));
    try {
      List<Load> loads = prepare();
      for (int round = 0; round < rounds; round++) {
        measure(here, loads);
      }
    } finally {
      DataFolders.delete(logs.resolve("data"));
    }
    return 0;
  }

  /** Also prints the cost of DuckDB's second run over the files of the build. */
  private List<Load> prepare() throws IOException, SQLException {
    try (TpchData data = new TpchData(logs.resolve("data"), scale, seed)) {
      List<Load> loads = new ArrayList<>(List.of(new Load(data.build(), answersOf(data))));
      Cost rerun = new Meter(ProcessHandle.current()).during(() -> answersOf(data));
      System.out.printf(Locale.ROOT, "duckdb,%.2f,%.2f,,,%n", rerun.wallS(), rerun.coreS());
      while (loads.size() <= refreshes) {
        loads.add(new Load(data.refresh(), answersOf(data)));
      }
      return loads;
    }
  }

  private static List<List<String>> answersOf(TpchData data) {
    return Stream.of(TpchQuery.values()).map(data::answer).toList();
  }

  /**
   * A host's speed drifts by more than two builds differ, so all servers take each load in turn.
   */
  private void measure(Machine here, List<Load> loads) throws IOException, InterruptedException {
    Path stores = logs.resolve("data/stores");
    List<Contender> contenders = new ArrayList<>();
    try {
      for (Path checkout : checkouts) {
        Machine machine = here.running(checkout);
        List<String> job =
            List.of("--pipeline", TpchJob.class.getName(), "--jar", machine.ownJar().toString());
        Path store = stores.resolve("" + contenders.size());
        contenders.add(new Contender(checkout, machine.serve(store, job)));
      }
      for (Load load : loads) {
        contenders.forEach(it -> it.take(load));
      }
    } finally {
      contenders.forEach(it -> it.server.close());
    }
    DataFolders.delete(stores);
    for (Contender it : contenders) {
      Files.write(
          logs.resolve("runs.jsonl"),
          it.runs,
          StandardOpenOption.CREATE,
          StandardOpenOption.APPEND);
      it.print();
    }
  }

  /** A checkout's server, and what each load has cost it until it was at rest. */
  private static final class Contender {
    private final Path checkout;
    private final Machine.Server server;
    private final Client client;
    private final Meter meter;
    private final List<Cost> uploads = new ArrayList<>();
    private final List<Cost> costs = new ArrayList<>();
    private final List<String> runs = new ArrayList<>();

    Contender(Path checkout, Machine.Server server) {
      this.checkout = checkout;
      this.server = server;
      client = Client.connect(server.url());
      meter = server.meter();
      meter.awaitRest();
    }

    void take(Load load) {
      Runnable upload =
          () -> load.files.forEach((input, files) -> client.submit(NewBatch.of(input), files));
      costs.add(
          meter.measure(
              () -> {
                uploads.add(server.meter().during(upload));
                runs.add(client.run("auto").toString());
              }));
      check(client, load);
    }

    /** Prints the build's cost and the mean of the refreshes. */
    void print() {
      List<Cost> refreshes = costs.subList(1, costs.size());
      System.out.printf(
          Locale.ROOT,
          "%s,%.2f,%.2f,%.2f,%.3f,%.3f%n",
          checkout,
          costs.get(0).wallS(),
          costs.get(0).coreS(),
          uploads.get(0).coreS(),
          refreshes.stream().mapToDouble(Cost::wallS).average().orElse(0),
          refreshes.stream().mapToDouble(Cost::coreS).average().orElse(0));
    }
  }

  private static void check(Client client, Load load) {
    for (TpchQuery query : TpchQuery.values()) {
      List<String> rows = new ArrayList<>();
      for (JsonNode row :
          client.rows(Query.of(query.name().toLowerCase(Locale.ROOT)).withLimit(1000)).rows()) {
        StringJoiner values = new StringJoiner("|");
        row.forEach(value -> values.add(value.asText()));
        rows.add(values.toString());
      }
      rows.sort(null);
      List<String> expected = load.answers.get(query.ordinal());
      ServerDriver.check(
          rows.equals(expected), "%s gave %s, and DuckDB %s.", query, rows, expected);
    }
  }
}
