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
