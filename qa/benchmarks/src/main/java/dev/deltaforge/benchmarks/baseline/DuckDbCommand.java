package dev.deltaforge.benchmarks.baseline;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.deltaforge.benchmarks.meter.Cost;
import dev.deltaforge.benchmarks.meter.Meter;
import dev.deltaforge.zset.Digest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.spark.sql.SparkSession;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs the second baseline alone, and prints a {@link Rerun} as JSON. */
@Command(
    name = "duckdb",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false,
    description = "Time the full rerun on DuckDB alone, and print its tables' digests.")
public final class DuckDbCommand implements Callable<Integer> {
  @Option(
      names = "--crawl",
      paramLabel = "FOLDER",
      description = "A whole crawl in JSON Lines, to convert to Parquet first.")
  Path crawl;

  @Option(
      names = "--work",
      paramLabel = "FOLDER",
      required = true,
      description = "Holds crawl/ and tables/, in Parquet.")
  Path work;

  @Option(names = "--direct", description = "Read the JSON Lines of --crawl in every run instead.")
  boolean direct;

  @Option(names = "--warmups", description = "Untimed runs.")
  int warmups = 2;

  @Option(names = "--repeats", description = "Timed runs.")
  int repeats = 1;

  /** Returns the digests of a crawl's tables, by name. */
  public static Map<String, Digest> digestsOf(Path crawl, Path work)
      throws IOException, SQLException {
    Path tables = Files.createDirectories(work.resolve("tables"));
    try (DuckDbWebIndex job = new DuckDbWebIndex(work.resolve("spill"))) {
      job.run(DuckDbWebIndex.jsonLines(crawl), tables);
    }
    return digestsIn(tables);
  }

  private static Map<String, Digest> digestsIn(Path tables) throws IOException {
    try (SparkSession reader = BaselineCommand.connect("local[*]")) {
      return Digests.of(reader, tables.toString());
    }
  }

  @Override
  public Integer call() throws IOException, SQLException {
    Path tables = Files.createDirectories(work.resolve("tables"));
    List<Cost> costs = new ArrayList<>();
    try (DuckDbWebIndex job = new DuckDbWebIndex(work.resolve("spill"))) {
      if (crawl != null && !direct) {
        job.convert(crawl, work.resolve("crawl"));
      }
      String pages =
          crawl != null && direct
              ? DuckDbWebIndex.jsonLines(crawl)
              : DuckDbWebIndex.parquet(work.resolve("crawl"));
      Meter meter = new Meter(ProcessHandle.current());
      for (int run = 0; run < warmups + repeats; run++) {
        costs.add(meter.measure(() -> job.run(pages, tables)));
      }
    }
    Rerun rerun = new Rerun(costs.subList(warmups, costs.size()), List.of(), digestsIn(tables));
    System.out.println(new ObjectMapper().writeValueAsString(rerun));
    return 0;
  }
}
