package dev.deltaforge.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.faults.product.Cli;
import dev.deltaforge.faults.product.Cluster;
import dev.deltaforge.faults.product.Daemon;
import dev.deltaforge.faults.strike.Cure;
import dev.deltaforge.faults.strike.Signals;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The packaged product takes each message once, while leaders, workers and the broker fail. */
@Tag("long")
@Timeout(value = 1200, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KafkaOnAClusterIT {
  private static final String TOPIC = "crawl";

  private final Cli cli = Cli.in(Path.of("../../dist/target/deltaforge"));
  private final AtomicBoolean isOver = new AtomicBoolean();
  @TempDir Path folder;
  private Cluster cluster;
  private String servers;

  @Test
  void theExportEqualsThatOfTheLastMessages(@TempDir Path kafkaHome) throws Exception {
    try (var kafka = new KafkaBroker(kafkaHome);
        var started =
            new Cluster(
                cli, folder.resolve("cluster"), new Cluster.Shape(3, 8, "now", 4), List.of())) {
      cluster = started;
      cluster.start(Map.of());
      servers = String.join(",", cluster.servers());
      cli.json(
          "source",
          "add",
          servers,
          "in",
          "--from",
          kafka.create(TOPIC, 3),
          "--option=format=records");
      var crawl = new FutureTask<>(() -> crawl(kafka));
      new Thread(crawl).start();
      try {
        strike(kafka);
      } finally {
        isOver.set(true);
      }
      Files.write(folder.resolve("last.jsonl"), crawl.get());
      cli.json("source", "sync", servers, "in");
      cli.json("run", servers);
      cli.json("export", servers, "--out", folder.resolve("actual"));
    }
    Path store = folder.resolve("store");
    cli.json("init", store, "--pipeline", "webindex", "--partitions", 8);
    cli.json("submit", store, folder.resolve("last.jsonl"));
    cli.json("run", store);
    cli.json("export", store, "--out", folder.resolve("expected"));
    for (String table : List.of("inlinks", "pages", "domain_terms", "domains")) {
      assertThat(rows("actual/" + table))
          .as(table)
          .isNotEmpty()
          .isEqualTo(rows("expected/" + table));
    }
  }

  private void strike(KafkaBroker kafka) throws Exception {
    awaitBatches();
    Signals.kill(leader());
    awaitBatches();
    cluster.start(Map.of());

    kafka.kill();
    kafka.start();
    awaitBatches();

    Cure wake = Signals.freeze(leader());
    try {
      kafka.admin.createPartitions(Map.of(TOPIC, NewPartitions.increaseTo(5))).all().get();
      awaitBatches();
    } finally {
      wake.apply();
    }
    awaitBatches();
    cluster.start(Map.of());

    Signals.kill(twoOf("ingest"));
    awaitBatches();
    cluster.start(Map.of());
    awaitBatches();

    Signals.kill(leader());
    Signals.kill(twoOf("ingest"));
    Signals.kill(twoOf("worker"));
    kafka.kill();
    kafka.start();
    cluster.start(Map.of());
    awaitBatches();
  }

  /** Sends new pages, and changes or deletes a few busy ones. Returns the lines that are left. */
  private List<String> crawl(KafkaBroker kafka) throws Exception {
    Map<String, String> last = new HashMap<>();
    List<Future<?>> sent = new ArrayList<>();
    var random = new Random(1);
    try (var producer =
        kafka.producer(
            Map.of(
                "metadata.max.age.ms",
                1000,
                "delivery.timeout.ms",
                600_000,
                "max.block.ms",
                600_000))) {
      for (int i = 0; !isOver.get(); i++) {
        int page = random.nextBoolean() ? i : (int) Math.pow(i + 1, random.nextDouble());
        String url = "https://site%d.example/%d".formatted(page % 20, page);
        String line =
            random.nextInt(10) == 0
                ? null
                : "{\"url\": \"%s\", \"html\": \"<a href='/%d'>fetch%d</a>\"}".formatted(url, i, i);
        sent.add(producer.send(new ProducerRecord<>(TOPIC, url, line)));
        last.put(url, line);
        Thread.sleep(2);
      }
    }
    for (Future<?> acknowledged : sent) {
      acknowledged.get();
    }
    return last.values().stream().filter(Objects::nonNull).toList();
  }

  private void awaitBatches() throws InterruptedException {
    for (long wanted = batches() + 2; batches() < wanted; ) {
      Thread.sleep(500);
    }
  }

  private long batches() {
    return cli.json("source", "list", servers).at("/sources/0/source/batches").asLong();
  }

  /** The resident workers have the role "ingest", and Spark's have "worker". */
  private List<Daemon> twoOf(String role) {
    List<Daemon> two =
        cluster.daemons().stream().filter(it -> it.role().equals(role)).limit(2).toList();
    assertThat(two).hasSize(2);
    return two;
  }

  private List<Daemon> leader() {
    List<Daemon> leaders =
        cluster.daemons().stream()
            .filter(it -> it.role().equals("server") && it.state().equals("leader"))
            .toList();
    assertThat(leaders).hasSize(1);
    return leaders;
  }

  private List<String> rows(String table) throws IOException {
    return TargetServer.exported(folder.resolve(table)).stream()
        .map(JsonNode::toString)
        .sorted()
        .toList();
  }
}
