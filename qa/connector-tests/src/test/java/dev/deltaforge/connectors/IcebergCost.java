package dev.deltaforge.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.examples.webindex.WebIndex;
import dev.deltaforge.faults.product.Cli;
import dev.deltaforge.lifecycle.quarantine.PoisonPolicy;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.Format;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Resume;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.server.service.LocalService;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;

/**
 * Compares the Iceberg sink with exporting each version whole. See the script {@code iceberg-cost}.
 * All ticks are published before the sink takes them one by one, so that the whole process's time
 * is the sink's, with its compiling and garbage collection.
 */
final class IcebergCost {
  private static final int TICKS = 48;
  private static final int PARTITIONS = 256;
  private static final int LEAST_RATIO = 30;

  /** A file is rewritten once this share of its rows is deleted. */
  private static final double WORN_OUT = 0.2;

  private IcebergCost() {}

  public static void main(String[] arguments) throws Exception {
    Path folder = Path.of(arguments[0]);
    Path lake = folder.resolve("lake");
    Cli.in(Path.of("dist/target/deltaforge"))
        .json(
            "generate",
            "--pages",
            arguments[1],
            "--out",
            folder.resolve("crawl"),
            "--loads",
            "tickx" + TICKS);
    var storage = new LocalStorage(folder.resolve("store"));
    JobCode job = JobCode.of("webindex", new WebIndex());
    int cores = Runtime.getRuntime().availableProcessors();
    Store store = Store.create(storage, PARTITIONS);
    var service =
        new LocalService(
            store, () -> job, () -> new ThreadRunner(storage, cores), PoisonPolicy.FAIL);
    Runnable sync = () -> service.syncConnector(ConnectorSpec.Kind.SINK, "lake", Resume.NONE);

    publish(service, folder.resolve("crawl/000-build"));
    service.addConnector(ConnectorSpec.sink("lake", "iceberg:" + lake), null);
    double loadSeconds = coreSeconds("the first load", sync);
    long loadBytes = bytesIn(lake);
    for (int tick = 1; tick <= TICKS; tick++) {
      publish(service, folder.resolve("crawl/%03d-tick".formatted(tick)));
    }
    assertThat(service.consumers().get(0).lagVersions()).isEqualTo(TICKS);
    double seconds = coreSeconds(TICKS + " ticks", sync);
    long bytes = bytesIn(lake) - loadBytes;

    double exportSeconds = Double.MAX_VALUE;
    for (int i = 0; i < 3; i++) {
      String out = folder.resolve("export" + i).toString();
      exportSeconds =
          Math.min(
              exportSeconds,
              coreSeconds(
                  "an export",
                  () -> service.export(store.head().number(), List.of(), Format.PARQUET, out)));
    }
    long exportBytes = bytesIn(folder.resolve("export0"));

    long rows = 0;
    long deleted = 0;
    for (var table : store.head().tables()) {
      Path files = lake.resolve("deltaforge/" + table.name() + "/metadata");
      TableMetadata metadata =
          TableMetadataParser.fromJson(
              Files.readString(
                  files.resolve(
                      "v"
                          + Files.readString(files.resolve("version-hint.text"))
                          + ".metadata.json")));
      assertThat(metadata.snapshots()).hasSize(TICKS);
      long stored = Long.parseLong(metadata.currentSnapshot().summary().get("total-records"));
      long gone =
          Long.parseLong(metadata.currentSnapshot().summary().get("total-position-deletes"));
      assertThat(stored - gone).isEqualTo(table.digest().rows());
      rows += stored;
      deleted += gone;
    }
    // The large files wear out only after hundreds of ticks, so these ticks are charged their
    // share.
    double loads = deleted / WORN_OUT / rows;
    double timeRatio = TICKS * exportSeconds / (seconds + loads * loadSeconds);
    double byteRatio = TICKS * exportBytes / (bytes + loads * loadBytes);
    System.out.printf(
        "%d rows; MB written: %d by the load, %d by the ticks, %d by an export%nwith %.3f loads for later rewrites: 1/%.0f of the time, 1/%.0f of the bytes%n",
        rows - deleted,
        loadBytes / 1_000_000,
        bytes / 1_000_000,
        exportBytes / 1_000_000,
        loads,
        timeRatio,
        byteRatio);
    System.exit(Math.min(timeRatio, byteRatio) >= LEAST_RATIO ? 0 : 1);
  }

  private static void publish(LocalService service, Path batch) {
    service.submit(
        new Submission(batch.getFileName().toString(), Optional.empty(), Submission.Kind.CHANGES),
        List.of(batch.toString()));
    service.run(Mode.AUTO, status -> {});
  }

  private static double coreSeconds(String what, Runnable work) {
    Supplier<Duration> used = () -> ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    Duration before = used.get();
    long startNanos = System.nanoTime();
    work.run();
    double seconds = used.get().minus(before).toMillis() / 1e3;
    System.out.printf(
        "%s: %.1f core-seconds, %.1f s%n", what, seconds, (System.nanoTime() - startNanos) / 1e9);
    return seconds;
  }

  private static long bytesIn(Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      return files.filter(Files::isRegularFile).mapToLong(file -> file.toFile().length()).sum();
    }
  }
}
