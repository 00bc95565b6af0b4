package dev.deltaforge.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.client.Client;
import dev.deltaforge.faults.product.Cli;
import dev.deltaforge.faults.product.Cluster;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.ConnectorStatus;
import dev.deltaforge.protocol.Submission;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Measures how long after a tick's version a sink has it. See the script {@code lag}. */
final class SinkLag {
  private static final int TICKS = 12;
  private static final int WORKERS = 12;
  private static final int PARTITIONS = 256;
  private static final int KEPT = 48;
  private static final double MOST_SECONDS = 5;

  private SinkLag() {}

  public static void main(String[] arguments) throws Exception {
    Path folder = Path.of(arguments[0]);
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxr-xr-x"));
    Cli cli =
        Cli.in(Path.of("dist/target/deltaforge"))
            .with(Map.of("DELTAFORGE_SINK_LAG_PASSWORD", PostgresServer.PASSWORD));
    cli.json(
        "generate",
        "--pages",
        arguments[2],
        "--out",
        folder.resolve("crawl"),
        "--loads",
        "tickx" + TICKS);
    var cluster =
        new Cluster(
            cli,
            folder.resolve("cluster"),
            new Cluster.Shape(WORKERS, PARTITIONS, "off", KEPT),
            List.of());
    Path home = Files.createDirectory(folder.resolve("target"));
    double worst = 0;
    try (TargetServer target =
        arguments[1].equals("postgres") ? new PostgresServer(home) : new OpenSearchServer(home)) {
      cluster.start(Map.of("DELTAFORGE_SINK_LAG_PASSWORD_FOR", target.url(target.port)));
      Client client = Client.connect(String.join(",", cluster.servers()));
      client.addConnector(
          ConnectorSpec.sink(
              "lag", target.url(target.port), Arrays.copyOfRange(arguments, 3, arguments.length)),
          null);
      System.out.printf(
          "%s: the first load took %.1f s; lag of each tick:",
          arguments[1], lagOf(client, folder.resolve("crawl/000-build")));
      for (int tick = 1; tick <= TICKS; tick++) {
        double lag = lagOf(client, folder.resolve("crawl/%03d-tick".formatted(tick)));
        worst = Math.max(worst, lag);
        System.out.printf(" %.2f", lag);
      }
      System.out.printf(
          "%nrows %s; worst %.2f s%n", client.version(1).get("tables").findValues("rows"), worst);
    } finally {
      cluster.close();
    }
    System.exit(worst <= MOST_SECONDS ? 0 : 1);
  }

  private static double lagOf(Client client, Path batch) throws InterruptedException {
    client.submit(
        new Submission(batch.getFileName().toString(), Optional.empty(), Submission.Kind.CHANGES),
        List.of(batch.toString()));
    long version = client.run("auto").get("version").asLong();
    while (true) {
      ConnectorStatus sink = client.status().connectors().get(0);
      assertThat(sink.failure()).isNull();
      if (sink.position().version() == version) {
        Instant now = Instant.now();
        return Duration.between(
                    Instant.parse(client.version(version).get("published").asText()), now)
                .toMillis()
            / 1e3;
      }
      Thread.sleep(20);
    }
  }
}
