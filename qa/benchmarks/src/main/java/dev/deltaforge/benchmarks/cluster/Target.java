package dev.deltaforge.benchmarks.cluster;

import dev.deltaforge.benchmarks.harness.DataFolders;
import dev.deltaforge.benchmarks.harness.ServerDriver;
import dev.deltaforge.benchmarks.meter.Cost;
import dev.deltaforge.benchmarks.meter.Meter;
import dev.deltaforge.client.Client;
import dev.deltaforge.client.Status;
import dev.deltaforge.faults.product.Cli;
import dev.deltaforge.faults.product.Cluster;
import dev.deltaforge.faults.product.Daemon;
import dev.deltaforge.faults.product.StoreAccess;
import dev.deltaforge.protocol.Progress;
import dev.deltaforge.protocol.Verification;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import picocli.CommandLine.Option;

/** The cluster that a load of uploads goes to: one that it starts here, or any that is running. */
final class Target implements AutoCloseable {
  private static final int KEPT_VERSIONS = 1000;

  @Option(
      names = "--urls",
      split = ",",
      description =
          "The servers of a running cluster, which has --every now. Otherwise one is started here.")
  List<String> urls = new ArrayList<>();

  @Option(names = "--home", description = "The checkout or distribution to start.")
  Path home = Path.of(System.getProperty("benchmark.root", "."));

  @Option(names = "--workers", description = "Each has one core.")
  int workers = 8;

  @Option(names = "--partitions")
  int partitions = 2000;

  @Option(names = "--folder", description = "A new folder for the cluster, which is then kept.")
  Path kept;

  @Option(names = "--set", paramLabel = "NAME=VALUE", description = "As for `cluster up`.")
  List<String> settings = new ArrayList<>();

  @Option(names = "--ignore-noise", description = "The job has, or is given, noise=ignore.")
  boolean ignoresNoise;

  private String every = "now";
  private Path folder;
  private Cluster cluster;

  /** Returns the URLs of the servers, once they are up. */
  List<String> start() throws IOException {
    return start(KEPT_VERSIONS, List.of());
  }

  /** As {@link #start()}, for a load that asks for each run. It keeps few versions. */
  List<String> startWithoutRuns() throws IOException {
    every = "off";
    return start(2, List.of());
  }

  /** As {@link #start()}, with a load's own {@code --keep} and settings. */
  List<String> start(int keep, List<String> ownSettings) throws IOException {
    if (!urls.isEmpty()) {
      return urls;
    }
    folder = kept == null ? Files.createTempDirectory("deltaforge-uploads") : kept;
    var shape = new Cluster.Shape(workers, partitions, every, keep);
    settings.addAll(0, ownSettings);
    cluster = new Cluster(Cli.in(home), folder.resolve("cluster"), shape, settings);
    if (ignoresNoise) {
      cluster.defineJobWith("noise=ignore");
    }
    cluster.start(Map.of());
    return cluster.servers();
  }

  List<Daemon> daemons(String role) {
    return cluster.daemons().stream().filter(daemon -> daemon.role().equals(role)).toList();
  }

  StoreAccess access() {
    return cluster.access();
  }

  /**
   * What some work cost a cluster of this machine. For another cluster it is empty.
   *
   * @param dataNodeBytes what the DataNodes wrote
   */
  record Bill(Map<String, Double> coreSByRole, long dataNodeBytes) {
    void print(String measure, double units) {
      if (!coreSByRole.isEmpty()) {
        row(measure, coreSByRole.values().stream().mapToDouble(it -> it).sum() / units);
        new TreeMap<>(coreSByRole).forEach((role, coreS) -> row("of which " + role, coreS / units));
      }
    }
  }

  Bill measure(Runnable work) {
    Map<ProcessHandle, String> roles = new HashMap<>();
    for (Daemon daemon : cluster == null ? List.<Daemon>of() : cluster.daemons()) {
      // A worker's executors are counted as its descendants.
      if (!daemon.role().endsWith("executor")) {
        ProcessHandle.of(daemon.pid()).ifPresent(process -> roles.put(process, daemon.role()));
      }
    }
    Map<ProcessHandle, String> dataNodes = new HashMap<>(roles);
    dataNodes.values().retainAll(Set.of("datanode"));
    Map<String, Double> coreS = new HashMap<>();
    Cost written =
        new Meter(dataNodes)
            .during(() -> coreS.putAll(new Meter(roles).during(work).coreSByRole()));
    return new Bill(coreS, written.writtenBytes());
  }

  static void row(String name, double value) {
    System.out.printf(Locale.ROOT, "| %s | %.3f |%n", name, value);
  }

  /** Waits until a version reflects so many batches, and returns its number. */
  static long awaitPublished(Client client, long inputVersion) {
    Status status = client.status();
    while (status.inputVersion() < inputVersion) {
      status = client.awaitAfter(status.version());
    }
    return status.version();
  }

  /**
   * Checks that the runs after a version found so many changes, and that their tables are right.
   */
  static void check(Client client, long after, long upTo, long changed) {
    long found =
        LongStream.rangeClosed(after + 1, upTo)
            .map(number -> client.version(number).findPath("changed_records").asLong())
            .sum();
    ServerDriver.check(found == changed, "%d pages changed, but runs found %d.", changed, found);
    verify(client, upTo);
  }

  static void verify(Client client, long upTo) {
    Verification verification = client.verify(upTo, Progress.IGNORED);
    ServerDriver.check(verification.ok(), "The last version is wrong: %s", verification);
  }

  @Override
  public void close() throws IOException {
    if (cluster != null) {
      cluster.close();
      if (kept == null) {
        DataFolders.delete(folder);
      }
    }
  }
}
