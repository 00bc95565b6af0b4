package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.client.Client;
import dev.deltaforge.client.NewBatch;
import dev.deltaforge.s3server.S3Server;
import dev.deltaforge.store.io.Storage;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A server and an ingest process with a smaller heap, on a store in S3. */
@Timeout(180)
class IngestCommandIT {
  private final String store = S3Server.shared().newLocation() + "/store";
  private final List<Process> processes = new ArrayList<>();

  @TempDir Path folder;

  @AfterEach
  void stop() throws InterruptedException {
    for (Process process : processes) {
      process.destroyForcibly().waitFor();
    }
  }

  @Test
  void theStoreOwnsWhatWasParsedThereAndAServerTakesWhatDoesNotFit() throws IOException {
    Notebook book = new Notebook(folder);
    json("init", store, "--pipeline", "com.example.Tally", "--jar", book.jar, "--partitions", 4);
    String server = start("512m", "serve", store, "--every=off", "--port=0", "--json");
    String ingest = start("128m", "ingest", store, "--servers", server, "--port=0", "--json");
    Storage files = Storage.at(store);
    files.putIfAbsent("inbox/day/a.jsonl", Files.readAllBytes(book.batch("a", "red fox")));

    json("submit", server, store + "/inbox/day");
    files.delete(List.of("inbox"));

    try (InputStream metrics = URI.create(ingest + "/metrics").toURL().openStream()) {
      assertThat(metrics).asString(UTF_8).contains("/peer/");
    }
    Path huge = book.batch("b", "hen");
    Files.writeString(huge, Files.readString(huge).replaceFirst("}", " ".repeat(20 << 20) + "}"));
    var direct = new Client(List.of(URI.create(ingest)), null, Duration.ZERO);
    assertThatThrownBy(() -> direct.submit(NewBatch.of("-").withId("huge"), List.of(huge)))
        .hasMessageContaining("which has more memory");
    json("submit", server, huge, "--id", "huge");
    json("run", server);
    assertThat(BucketStoreTest.wordsIn(server)).isEqualTo(book.expected());
  }

  @Test
  void itOpensTheStoreAgainAfterTheServerHasRestartedOrTheStoreWasReplaced() throws Exception {
    Notebook book = new Notebook(folder);
    Path local = folder.resolve("local");
    json("init", local, "--pipeline", "com.example.Tally", "--jar", book.jar, "--partitions", 4);
    json("backup", local, folder.resolve("backup"));
    String server = start("256m", "serve", local, "--every=off", "--port=0", "--json");
    String ingest = start("128m", "ingest", local, "--servers", server, "--port=0", "--json");
    var direct = new Client(List.of(URI.create(ingest)), null, Duration.ofMinutes(2));
    Object[] serve = {
      "serve", local, "--every=off", "--port", URI.create(server).getPort(), "--json"
    };

    processes.get(0).destroyForcibly().waitFor();
    Files.move(local, folder.resolve("lost"));
    Files.move(folder.resolve("backup"), local);
    start("256m", serve);
    direct.submit(NewBatch.of("-").withId("a"), List.of(book.batch("a", "red fox")));
    processes.get(2).destroyForcibly().waitFor();
    start("256m", serve);
    direct.submit(NewBatch.of("-").withId("b"), List.of(book.batch("b", "hen")));

    json("run", server);
    assertThat(BucketStoreTest.wordsIn(server)).isEqualTo(book.expected());
  }

  private String start(String heap, Object... arguments) throws IOException {
    StringBuilder shell = new StringBuilder("exec 2>/dev/null; export _JAVA_OPTIONS=-Xmx" + heap);
    S3Server.shared()
        .environment()
        .forEach((name, value) -> shell.append(" %s='%s'".formatted(name, value)));
    Process process = Cli.startAfter(shell.toString(), arguments);
    processes.add(process);
    return Cli.parse(process.inputReader(UTF_8).readLine()).get("url").asText();
  }
}
