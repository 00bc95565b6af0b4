package dev.deltaforge.launcher.settings;

import static java.util.stream.Collectors.joining;

import dev.deltaforge.launcher.description.Daemon;
import dev.deltaforge.launcher.description.Description;
import dev.deltaforge.launcher.description.DiskFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Gives a leader one executor on every worker, even while the last leader's is still ending.
 *
 * <p>A worker offers Spark twice its cores, and Spark's master would give them all to the first
 * application. So a worker also has one of each <em>seat</em>, which is a custom resource to Spark,
 * and each server's executors need a seat of their own. Those of an operator's command need all
 * seats, and so share a worker with nobody.
 */
public record Seats(Description description) {
  private static final int COUNT = 8;
  private static final int EXECUTOR_PORTS = 4;

  /** Returns false if the description itself divides the workers into executors. */
  public boolean areUsed() {
    return !description.settings().containsKey("spark.executor.cores")
        && !description.settings().containsKey("spark.cores.max");
  }

  public int coresOnOffer() {
    return (areUsed() ? 2 : 1) * description.workerCores();
  }

  /** Returns how many cores one executor has. */
  int executorCores() {
    String given = description.settings().getOrDefault("spark.executor.cores", "").strip();
    // Spark refuses any other value, and says why.
    return given.matches("[1-9]\\d{0,8}") ? Integer.parseInt(given) : description.workerCores();
  }

  /** Returns false if a worker has more executors than ports for them. They then take free ones. */
  public boolean haveFixedPorts() {
    return coresOnOffer() < (EXECUTOR_PORTS + 1L) * executorCores();
  }

  SettingsFile offer(Path conf) throws IOException {
    Path file = conf.resolve("seats.json");
    String seat =
        "{\"id\": {\"componentName\": \"spark.worker\", \"resourceName\": \"%s\"}, \"addresses\": [\"0\"]}";
    DiskFiles.write(file, all().stream().map(seat::formatted).collect(joining(",\n", "[", "]\n")));
    var settings = new SettingsFile().set("spark.worker.resourcesFile", file);
    all().forEach(name -> settings.set("spark.worker.resource." + name + ".amount", 1));
    return settings;
  }

  /** Returns what a server's driver asks for, or without one an operator's. */
  SettingsFile request(Optional<Daemon> server) {
    var settings = new SettingsFile();
    if (areUsed()) {
      settings.set("spark.executor.cores", description.workerCores());
      settings.set("spark.deltaforge.oneExecutorPerWorker", true);
      for (String name : server.map(it -> List.of(all().get(it.number() % COUNT))).orElse(all())) {
        settings.set("spark.executor.resource." + name + ".amount", 1);
      }
    }
    return settings;
  }

  private static List<String> all() {
    return IntStream.range(0, COUNT).mapToObj(seat -> "seat" + seat).toList();
  }
}
