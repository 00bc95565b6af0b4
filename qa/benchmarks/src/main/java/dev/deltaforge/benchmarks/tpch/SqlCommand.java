package dev.deltaforge.benchmarks.tpch;

import dev.deltaforge.benchmarks.harness.DataFolders;
import dev.deltaforge.benchmarks.harness.Machine;
import dev.deltaforge.benchmarks.harness.ServerDriver;
import dev.deltaforge.benchmarks.meter.Cost;
import dev.deltaforge.benchmarks.meter.Meter;
import dev.deltaforge.client.Client;
import dev.deltaforge.client.NewBatch;
import dev.deltaforge.client.Query;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Builds, refreshes and edits all of TPC-H in SQL on a new server, and holds it against DuckDB. */
@Command(
    name = "sql",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false,
    description =
        "Measure TPC-H's 22 queries as views: a build, refreshes, and an edit of one view.")
public final class SqlCommand implements Callable<Integer> {
  @Option(names = "--scale", description = "TPC-H's scale factor. 1 is 8.7 million rows.")
  double scale = 1;

  @Option(names = "--shares", split = ",", description = "Of the rows that a refresh changes.")
  List<Double> shares = List.of(0.0004, 0.004, 0.02);

  @Option(
      names = "--refreshes",
      description = "For each share, after as many that are not counted.")
  int refreshes = 5;

  @Option(names = "--seed", description = "Picks the rows of each refresh.")
  long seed = ThreadLocalRandom.current().nextInt(1_000_000);

  @Option(names = "--cores")
  int cores = 8;

  @Option(names = "--heap")
  String heap = "8g";

  @Option(names = "--work", paramLabel = "FOLDER", description = "For the data and the logs.")
  Path work = Path.of(System.getProperty("java.io.tmpdir"));

  private final Set<String> withRows = new HashSet<>();
  private SqlTables tables;
  private Client client;
  private Meter meter;

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    Path logs =
        Files.createTempDirectory(
            Files.createDirectories(work.toAbsolutePath()), "deltaforge-benchmark-");
    System.err.printf("Seed %d. Logs: %s%n", seed, logs);
    Path data = logs.resolve("data");
    try (SqlTables loaded = new SqlTables(data, scale, seed, cores)) {
      tables = loaded;
      measure(
          new Machine(cores, heap, logs.resolve("processes.log")), data, logs.resolve("tpch.sql"));
    } finally {
      DataFolders.delete(data);
    }
    System.out.printf(
        "All 22 views equal DuckDB's answers, and %d have had rows.%n", withRows.size());
    return 0;
  }

  private void measure(Machine machine, Path data, Path sql)
      throws IOException, InterruptedException {
    System.out.println("step,wall_s,core_s");
    Map<String, Path> whole = tables.whole();
    Runnable rerun = tables.rerunOn(whole);
    rerun.run();
    print("duckdb", List.of(new Meter(ProcessHandle.current()).during(rerun)));

    Path store = data.resolve("store");
    List<String> job =
        List.of("--pipeline", "none", "--sql", Files.writeString(sql, tables.job).toString());
    try (Machine.Server server = machine.serve(store, job)) {
      client = Client.connect(server.url());
      meter = server.meter();
      meter.awaitRest();
      print("build", List.of(publish(whole, "auto")));
      check();
      for (double share : shares) {
        List<Cost> costs = new ArrayList<>();
        // A batch brings back what the one before it deleted, and the first of all are cold.
        int uncounted = share == shares.get(0) ? refreshes : 1;
        while (costs.size() < uncounted + refreshes) {
          costs.add(publish(tables.change(share), "incremental"));
        }
        print("refresh " + share, costs.subList(uncounted, costs.size()));
        check();
      }
      print("full run", List.of(publish(Map.of(), "full")));

      String edited = tables.queries.get("q3").replaceFirst("LIMIT\\s+10", "LIMIT 20");
      Files.writeString(
          sql, tables.job.toString().replace(tables.queries.put("q3", edited), edited));
      print("edit of q3", List.of(meter.measure(() -> deploy(machine, store, job))));
      check();
    }
  }

  private void deploy(Machine machine, Path store, List<String> job) {
    try {
      machine.deploy(store, job);
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private Cost publish(Map<String, Path> files, String mode) {
    return meter.measure(
        () -> {
          files.forEach((input, file) -> client.submit(NewBatch.of(input), List.of(file)));
          client.run(mode);
        });
  }

  private void check() {
    tables.queries.forEach(
        (name, query) -> {
          List<List<Object>> rows = new ArrayList<>();
          client.forEachRow(
              Query.of(name),
              row ->
                  rows.add(
                      row.valueStream()
                          .<Object>map(it -> it.isNumber() ? it.decimalValue() : it.asText())
                          .toList()));
          List<String> expected = shown(tables.answer(query));
          ServerDriver.check(
              shown(rows).equals(expected),
              "%s gave %s, and DuckDB %s.",
              name,
              shown(rows),
              expected);
          if (!rows.isEmpty()) {
            withRows.add(name);
          }
        });
  }

  private static List<String> shown(List<List<Object>> rows) {
    return rows.stream()
        .map(row -> row.stream().map(SqlCommand::show).toList().toString())
        .sorted()
        .toList();
  }

  /** Decimals have at most six places, and are exact. Doubles are compared to ten digits. */
  private static String show(Object value) {
    if (value instanceof Number) {
      BigDecimal number = new BigDecimal(value.toString()).stripTrailingZeros();
      return (number.scale() <= 6 ? number : number.round(new MathContext(10)))
          .stripTrailingZeros()
          .toPlainString();
    }
    return String.valueOf(value);
  }

  private static void print(String step, List<Cost> costs) {
    System.out.printf(
        Locale.ROOT,
        "%s,%.2f,%.2f%n",
        step,
        costs.stream().mapToDouble(Cost::wallS).average().orElseThrow(),
        costs.stream().mapToDouble(Cost::coreS).average().orElseThrow());
  }
}
