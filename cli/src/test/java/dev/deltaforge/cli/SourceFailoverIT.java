package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.s3server.S3Server;
import dev.deltaforge.store.io.Storage;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Elected servers take a bucket's files once, while a leader freezes or dies in the middle of a
 * batch.
 */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SourceFailoverIT {
  /** Is in a file that takes a while to parse. */
  private static final int REPEATS = 1_000_000;

  private final Storage bucket = Storage.at(S3Server.shared().newLocation());
  private final Map<String, Process> servers = new HashMap<>();

  @TempDir Path folder;
  private Path store;

  @AfterEach
  void stop() throws InterruptedException {
    for (Process process : servers.values()) {
      process.destroyForcibly().waitFor();
    }
  }

  @Test
  void noFileIsLostOrTakenTwice() throws Exception {
    Path jar = folder.resolve("sizes.jar");
    Jars.sizes(jar, Shop.PLAIN);
    store = folder.resolve("store");
    Path next = folder.resolve("next");
    for (Path each : List.of(store, next)) {
      json("init", each, "--pipeline", "com.example.Sizes", "--jar", jar, "--partitions", 2);
    }
    String first = start();
    json("source", "add", first, "in", "--from", bucket.location());
    json("source", "sync", first, "in");
    String second = start();

    beginBatch("1.jsonl", "a=1 ");
    signal("STOP", first);
    assertThat(accepted()).as("batches before the freeze").isZero();
    awaitAccepted(1);
    bucket.putIfAbsent("day/0.jsonl", SourceCase.lines("a=2"));
    awaitAccepted(2);
    signal("CONT", first);
    json("source", "sync", first, "in");

    beginBatch("2.jsonl", "b=3 ");
    servers.get(second).destroyForcibly().waitFor();
    assertThat(accepted()).as("batches before the kill").isEqualTo(2);
    awaitAccepted(3);

    assertThat(json("source", "sync", first, "in").at("/source/position/files").asInt())
        .isEqualTo(3);
    assertThat(SourceCase.published(first)).isEqualTo("a=2 b=3");
    assertThat(accepted()).isEqualTo(3);
    try (var metrics = URI.create(first + "/metrics").toURL().openStream()) {
      assertThat(metrics)
          .asString(StandardCharsets.UTF_8)
          .contains("deltaforge_source_batches{source=\"in\"} 3.0");
    }

    json("source", "add", next, "up", "--from", "deltaforge:%s,%s#large".formatted(second, first));
    json("source", "sync", next, "up");
    assertThat(SourceCase.published(next)).isEqualTo("a=2 b=3");
  }

  /** Returns once the leader has begun an upload for the file. */
  private void beginBatch(String name, String item) throws InterruptedException {
    try (Storage files = Storage.at(store.toString())) {
      List<String> before = files.list("uploads");
      bucket.putIfAbsent(name, SourceCase.lines(item.repeat(REPEATS)));
      while (before.containsAll(files.list("uploads"))) {
        Thread.sleep(1);
      }
    }
  }

  private long accepted() {
    return json("status", store).get("accepted").asLong();
  }

  private void awaitAccepted(long batches) throws InterruptedException {
    while (accepted() < batches) {
      Thread.sleep(100);
    }
  }

  private void signal(String name, String server) throws Exception {
    assertThat(
            new ProcessBuilder("sh", "-c", "kill -%s %d".formatted(name, servers.get(server).pid()))
                .start()
                .waitFor())
        .isZero();
  }

  private String start() throws IOException {
    StringBuilder shell = new StringBuilder("exec 2>/dev/null; export");
    S3Server.shared()
        .environment()
        .forEach((name, value) -> shell.append(" %s='%s'".formatted(name, value)));
    Process process =
        Cli.startAfter(
            shell.toString(), "serve", store, "--elect", "--every=off", "--port=0", "--json");
    String url =
        Cli.parse(process.inputReader(StandardCharsets.UTF_8).readLine()).get("url").asText();
    servers.put(url, process);
    return url;
  }
}
