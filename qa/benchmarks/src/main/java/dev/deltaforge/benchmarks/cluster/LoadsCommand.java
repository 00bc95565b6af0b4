package dev.deltaforge.benchmarks.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.deltaforge.benchmarks.harness.DataFolders;
import dev.deltaforge.benchmarks.harness.ServerDriver;
import dev.deltaforge.client.Client;
import dev.deltaforge.client.NewBatch;
import dev.deltaforge.client.Parallel;
import dev.deltaforge.corpus.Batch;
import dev.deltaforge.corpus.Compression;
import dev.deltaforge.corpus.Corpus;
import dev.deltaforge.corpus.Load;
import dev.deltaforge.corpus.Profile;
import dev.deltaforge.corpus.Shard;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures loads of any size on a cluster, each as one run in a mode of one's choice. */
@Command(
    name = "loads",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false,
    description = "Time ticks of many sizes and storms on a cluster, each as one run.")
public final class LoadsCommand implements Callable<Integer> {
  /** After a run, so that its compaction and clean-up count toward its cost. */
  private static final Duration REST = Duration.ofSeconds(2);

  private static final Duration UNTIL_SPARK_ENDS = Duration.ofSeconds(65);

  @Mixin Target target;

  @Option(names = "--pages")
  long pages = 800_000;

  @Option(names = "--seed")
  long seed = 1;

  @Option(names = "--web", description = "Web pages of 160 KB, and not small ones.")
  boolean isWeb;

  @Option(
      names = "--loads",
      split = ",",
      description = "As for `generate`, each with @MODE if you like. `pause` lets Spark end.")
  List<String> loads = List.of("tickx8", "pause", "tick/24", "tick/6", "tick/1", "storm:25");

  @Option(names = "--uploads", description = "How many each load has, all at once.")
  int uploads = 16;

  @Option(names = "--join", description = "One run takes all repeats of a load, which saves disk.")
  boolean joinsRepeats;

  @Option(names = "--reports", description = "Print each run's report to standard error.")
  boolean printsReports;

  private Path files;
  private JsonNode report;
  private double acknowledgedS;

  private record Upload(Path file, Batch.Size size) {}

  @Override
  public Integer call() throws IOException {
    var corpus = new Corpus(pages, seed, List.of(), isWeb ? Profile.WEB : Profile.SYNTHETIC);
    files = Files.createTempDirectory("deltaforge-crawl");
    try (Target cluster = target) {
      Client client = Client.connect(String.join(",", cluster.startWithoutRuns()));
      System.out.println("| load | GB | mode | upload, s | run, s | restarts | core-s | by role |");
      measure(client, "build", List.of(corpus.lastBatch()), "auto");
      for (String item : loads) {
        String[] parts = item.split("@", 2);
        if (item.equals("pause")) {
          Uninterruptibles.sleepUninterruptibly(UNTIL_SPARK_ENDS);
          continue;
        }
        List<Batch> batches = new ArrayList<>();
        List<Load> repeats = Load.parse(parts[0]);
        for (Load load : repeats) {
          corpus = corpus.then(load);
          batches.add(corpus.lastBatch());
          if (!joinsRepeats || batches.size() == repeats.size()) {
            measure(client, load.toString(), batches, parts.length > 1 ? parts[1] : "auto");
            batches.clear();
          }
        }
      }
      Target.verify(client, client.status().version());
      System.out.println("verified");
    } finally {
      DataFolders.delete(files);
    }
    return 0;
  }

  private void measure(Client client, String name, List<Batch> batches, String mode) {
    List<Upload> written = new ArrayList<>();
    List<Target.Bill> bills = new ArrayList<>();
    acknowledgedS = 0;
    for (Batch batch : batches) {
      List<Upload> next =
          IntStream.range(0, uploads)
              .parallel()
              .mapToObj(i -> write(batch, new Shard(i, uploads)))
              .toList();
      written.addAll(next);
      bills.add(target.measure(() -> send(client, next)));
    }
    bills.add(
        target.measure(
            () -> {
              report = client.run(mode);
              Uninterruptibles.sleepUninterruptibly(REST);
            }));
    Map<String, Double> coreS = new HashMap<>();
    bills.forEach(it -> it.coreSByRole().forEach((role, s) -> coreS.merge(role, s, Double::sum)));
    long changed = written.stream().mapToLong(it -> it.size().changed()).sum();
    long found = report.required("changed_records").asLong();
    ServerDriver.check(
        target.ignoresNoise || batches.size() > 1 || found == changed,
        "%d pages changed, but the run found %d.",
        changed,
        found);
    if (printsReports) {
      System.err.println(report);
    }
    System.out.printf(
        Locale.ROOT,
        "| %s | %.2f | %s | %.1f | %.2f | %s | %.1f | ingest %.0f, Spark %.0f |%n",
        name,
        written.stream().mapToLong(it -> it.size().bytes()).sum() / 1e9,
        report.required("mode").asText(),
        acknowledgedS,
        report.required("wall_s").asDouble(),
        report.required("stages").toString().contains("before a restart") ? "yes" : "no",
        coreS.values().stream().mapToDouble(it -> it).sum(),
        coreS.getOrDefault("ingest", 0.0),
        coreS.getOrDefault("worker", 0.0));
  }

  private void send(Client client, List<Upload> written) {
    long start = System.nanoTime();
    List<Supplier<Object>> sends =
        written.stream()
            .<Supplier<Object>>map(
                it -> () -> client.submit(NewBatch.of("crawl"), List.of(it.file())))
            .toList();
    var unused = Parallel.call(sends.size(), sends);
    acknowledgedS += TickStream.secondsSince(start);
  }

  private Upload write(Batch batch, Shard shard) {
    Path file = files.resolve(shard.index() + Compression.ZST.suffix());
    try (OutputStream packed = Compression.ZST.pack(Files.newOutputStream(file))) {
      return new Upload(file, batch.write(shard, packed));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
