package dev.deltaforge.benchmarks.commit;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.benchmarks.harness.DataFolders;
import dev.deltaforge.benchmarks.harness.ServerDriver;
import dev.deltaforge.benchmarks.meter.Distribution;
import dev.deltaforge.engine.Engine;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.formats.stream.StreamCompression;
import dev.deltaforge.lifecycle.Lifecycle;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.model.State;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Times the engine's small runs in this process, on a store whose state names many segments. */
@Command(
    name = "commit",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false,
    description = "Measure a small run's commit in a store of very many segments.")
public final class CommitCommand implements Callable<Integer> {
  private static final int PARTITIONS = 32_768;
  private static final int TABLES = 16;
  private static final int KEYS = 10_000;
  private static final int THREADS = 8;

  /** With the input and its fingerprints it has 18 Z-sets, as {@code webindex} does. */
  private static final Job COPIES =
      pipeline -> {
        var counters = pipeline.input(Input.of("counters", Counter.class, "id"));
        for (int table = 0; table < TABLES; table++) {
          pipeline.output("copy" + table, counters, "id");
        }
      };

  /** The one kind of record. */
  public record Counter(long id, long value) {}

  private record FixedShards(Runner threads, int count) implements Runner {
    @Override
    public int shards(long inputBytes, int partitions) {
      return count;
    }

    @Override
    public Workflow open(JobCode job, int shards) {
      return threads.open(job, shards);
    }

    @Override
    public void close() {}
  }

  /** One run. Its commit is all that it does outside its stages. */
  private record Sample(double runS, double commitS, long bytes) {}

  @Option(
      names = "--segments",
      description = "Added to the state, with a tenth as many blob files.")
  int segments = 1_000_000;

  @Option(names = "--changes", description = "The records that each run changes.")
  int changes = 400;

  @Option(names = "--shards", description = "Each adds 18 segments in a run.")
  int shards = 125;

  @Option(names = "--runs", description = "Measured, after a quarter as many to warm up.")
  int runs = 100;

  @Override
  public Integer call() throws IOException {
    Path folder = Files.createTempDirectory("deltaforge-commit");
    JobCode job = JobCode.of("copies", COPIES);
    List<Sample> samples = new ArrayList<>();
    try (Store store = Store.create(new LocalStorage(folder), PARTITIONS);
        ThreadRunner runner = new ThreadRunner(store.storage(), THREADS);
        Ingest ingest = new Ingest(store, job, 1)) {
      Engine engine = Lifecycle.engine(store, new FixedShards(runner, shards));
      submit(ingest, KEYS, -runs);
      engine.run(job, Mode.FULL);
      Padding.publish(store, segments);
      for (int run = -runs / 4; run < runs; run++) {
        submit(ingest, changes, run);
        long start = System.nanoTime();
        RunReport report = engine.run(job, Mode.INCREMENTAL);
        double seconds = (System.nanoTime() - start) / 1e9;
        ServerDriver.check(report.changedRecords() == changes, "A run missed a change.");
        double stages = report.stages().stream().mapToDouble(RunReport.StageReport::wallS).sum();
        long bytes = metadataOf(report.version(), folder);
        if (run >= 0) {
          samples.add(new Sample(seconds, seconds - stages, bytes));
        }
        engine.prepare(job);
      }
      print(samples, coldOpenSeconds(folder, store));
    } finally {
      DataFolders.delete(folder);
    }
    return 0;
  }

  /** Gives so many keys a value. Successive values go to successive keys. */
  private static void submit(Ingest ingest, int count, long value) {
    String lines =
        IntStream.range(0, count)
            .map(line -> Math.floorMod(value * count + line, KEYS))
            .mapToObj(id -> "{\"id\":" + id + ",\"value\":" + value + "}\n")
            .collect(Collectors.joining());
    ingest.submit(
        Submission.fresh(),
        "batch.jsonl",
        StreamCompression.UNSTATED,
        new ByteArrayInputStream(lines.getBytes(StandardCharsets.UTF_8)));
  }

  /** Returns the size of a version's entry in the log, and of the manifests that it wrote. */
  private static long metadataOf(long version, Path store) throws IOException {
    String own = "logs/versions/[0-9]+/0*" + version + "|input/" + version + "-.*[.]manifest";
    try (Stream<Path> files = Files.walk(store)) {
      return files
          .filter(file -> store.relativize(file).toString().matches(own))
          .mapToLong(file -> file.toFile().length())
          .sum();
    }
  }

  private static double coldOpenSeconds(Path folder, Store warm) {
    long head = warm.head().number();
    long start = System.nanoTime();
    try (Store cold = Store.open(new LocalStorage(folder))) {
      State state = cold.state(head);
      double seconds = (System.nanoTime() - start) / 1e9;
      ServerDriver.check(state.sets().equals(warm.state(head).sets()), "The saved state differs.");
      return seconds;
    }
  }

  private static void print(List<Sample> samples, double coldOpenSeconds) {
    Distribution commit = new Distribution(samples, Sample::commitS);
    Distribution megabytes = new Distribution(samples, it -> it.bytes() / 1e6);
    System.out.printf(
        Locale.ROOT,
        "RESULT run_p50_s=%.3f commit_p50_s=%.3f commit_p99_s=%.3f"
            + " commit_mean_mb=%.3f commit_most_mb=%.3f cold_open_s=%.2f%n",
        new Distribution(samples, Sample::runS).percentile(50),
        commit.percentile(50),
        commit.percentile(99),
        megabytes.mean(),
        megabytes.percentile(100),
        coldOpenSeconds);
  }
}
