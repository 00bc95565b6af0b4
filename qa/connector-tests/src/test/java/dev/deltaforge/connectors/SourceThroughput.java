package dev.deltaforge.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.client.Client;
import dev.deltaforge.faults.product.Cli;
import dev.deltaforge.faults.product.Shell;
import dev.deltaforge.formats.source.LocalFile;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.Resume;
import dev.deltaforge.s3server.FreePorts;
import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;

/** Compares sources with uploads of the same records. See the script {@code throughput}. */
final class SourceThroughput {
  private static final int FILES = 8;
  private static final int WARMUPS = 2;
  private static final int ROUNDS = 6;
  private static final double LEAST_RATIO = 0.7;
  private static final List<String> WAYS = List.of("upload", "folder", "kafka");
  private static final Map<String, String> CODECS =
      Map.of("plain", "none", "gz", "gzip", "zst", "zstd");

  private SourceThroughput() {}

  /** Each way has a server of its own, and each round has new pages. */
  public static void main(String[] arguments) throws Exception {
    Path folder = Path.of(arguments[0]);
    String compression = arguments[3];
    Cli cli = Cli.in(Path.of("dist/target/deltaforge"));
    Map<String, String> urls = new HashMap<>();
    Map<String, List<Long>> millis = new HashMap<>();
    Map<String, List<Long>> idleMillis = new HashMap<>();
    List<Process> servers = new ArrayList<>();
    try (var kafka = new KafkaBroker(Files.createDirectory(folder.resolve("broker")))) {
      for (String way : WAYS) {
        int port = FreePorts.claim();
        cli.json("init", folder.resolve(way), "--pipeline", "webindex");
        servers.add(
            cli.with(Map.of("DELTAFORGE_JAVA_OPTS", "-Xms4g -Xmx4g"))
                .start(
                    folder.resolve(way + ".log"),
                    "serve",
                    folder.resolve(way),
                    "--port",
                    port,
                    "--every",
                    "off"));
        urls.put(way, "http://127.0.0.1:" + port);
        millis.put(way, new ArrayList<>());
      }
      for (int round = 0; round < WARMUPS + ROUNDS; round++) {
        String name = "round" + round;
        cli.json(
            "generate",
            "--profile",
            arguments[1],
            "--pages",
            arguments[2],
            "--compression",
            compression,
            "--seed",
            round,
            "--files",
            FILES,
            "--loads",
            "tick",
            "--final",
            "--out",
            folder.resolve(name));
        Path crawl = folder.resolve(name + "/final");
        List<File> files =
            List.of(crawl.toFile().listFiles((parent, file) -> file.contains(".jsonl")));
        String topic = kafka.create(name, FILES);
        each(i -> produce(kafka, name, i, files.get(i), CODECS.get(compression)));
        for (int turn = 0; turn < WAYS.size(); turn++) {
          // The first way finds the memory that the generator has freed, and a rested disk.
          String way = WAYS.get((round + turn) % WAYS.size());
          String url = urls.get(way);
          Client client = Client.connect(url);
          var unused = client.status();
          Shell.run("sync", "-f", folder);
          long start = System.nanoTime();
          if (way.equals("upload")) {
            each(
                i ->
                    Shell.run(
                        "curl",
                        "-fsS",
                        "-T",
                        files.get(i),
                        "%s/v1/inputs/crawl/batches/%s-%d".formatted(url, name, i)));
          } else {
            client.addConnector(
                way.equals("kafka")
                    ? KafkaBroker.sourceOfRecords(name, topic)
                    : ConnectorSpec.source(name, crawl.toString()),
                null);
            client.syncConnector(ConnectorSpec.Kind.SOURCE, name, Resume.NONE);
          }
          millis.get(way).add((System.nanoTime() - start) / 1_000_000);
          if (!way.equals("upload")) {
            start = System.nanoTime();
            client.syncConnector(ConnectorSpec.Kind.SOURCE, name, Resume.NONE);
            idleMillis
                .computeIfAbsent(way, first -> new ArrayList<>())
                .add((System.nanoTime() - start) / 1_000_000);
          }
          client.removeConnector(ConnectorSpec.Kind.SOURCE, name);
        }
        files.forEach(File::delete);
      }
    } finally {
      servers.forEach(server -> server.destroyForcibly().onExit().join());
    }
    double worst = 1;
    for (String way : WAYS) {
      double ratio = median(millis.get("upload")) / median(millis.get(way));
      worst = Math.min(worst, ratio);
      System.out.printf(
          "%s %s %s: %.2f of uploads; ms with warm-ups %s%n",
          arguments[1], compression, way, ratio, millis.get(way));
    }
    System.out.println("ms of a sync that finds nothing " + idleMillis);
    System.exit(worst >= LEAST_RATIO ? 0 : 1);
  }

  private static double median(List<Long> millis) {
    List<Long> sorted = millis.stream().skip(WARMUPS).sorted().toList();
    return (sorted.get((ROUNDS - 1) / 2) + sorted.get(ROUNDS / 2)) / 2.0;
  }

  private static void each(IntConsumer work) {
    IntStream.range(0, FILES)
        .mapToObj(
            i -> CompletableFuture.runAsync(() -> work.accept(i), task -> new Thread(task).start()))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private static void produce(
      KafkaBroker kafka, String topic, int partition, File file, String codec) {
    try (var producer =
            kafka.producer(
                Map.of(
                    "compression.type",
                    codec,
                    "batch.size",
                    1 << 18,
                    "max.request.size",
                    16 << 20));
        var lines =
            new BufferedReader(
                new InputStreamReader(new LocalFile(file.getPath(), false).decompress(), UTF_8))) {
      for (Future<?> sent :
          lines
              .lines()
              .map(line -> producer.send(new ProducerRecord<>(topic, partition, null, line)))
              .toList()) {
        sent.get();
      }
    } catch (IOException | InterruptedException | ExecutionException e) {
      throw new IllegalStateException(e);
    }
  }
}
