package dev.deltaforge.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.deltaforge.protocol.Headers;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A proxy may turn a response that was cut short into one that ends well. */
class ExportDownloadTest {
  private static final String PINNED = "{\"version\": 1, \"until\": \"2027-01-01T00:00:00Z\"}";
  private static final String VERSION =
      """
      {"version": 1, "id": "a1", "input_version": 1, "tables": [{"name": "words", "rows": 2}]}""";

  private final List<String> requests = new CopyOnWriteArrayList<>();

  @Test
  void aStoreThatTakesNoPinIsExportedAllTheSame(@TempDir Path out) throws IOException {
    HttpServer server = serving("{\"word\":\"a\"}\n{\"word\":\"b\"}\n");
    server.createContext(
        "/v1/versions/1/pins",
        exchange -> {
          exchange.sendResponseHeaders(503, -1);
          exchange.close();
        });
    try {
      Cli.json("export", urlOf(server), "--out", out, "--version", 1);
    } finally {
      server.stop(0);
    }

    assertThat(Folders.files(out.resolve("words")).get(0)).content().hasLineCount(2);
  }

  @Test
  void thePinOfAnExportEndsSoonAfterIt(@TempDir Path out) throws IOException {
    HttpServer server = serving("{\"word\":\"a\"}\n{\"word\":\"b\"}\n");
    try {
      Cli.json("export", urlOf(server), "--out", out, "--version", 1);
    } finally {
      server.stop(0);
    }

    assertThat(requests)
        .filteredOn(request -> request.contains("/pins"))
        .isNotEmpty()
        .allMatch(request -> Integer.parseInt(request.replaceAll(".*seconds=", "")) < 60);
  }

  @ParameterizedTest
  @CsvSource({"jsonl, 1 rows came", "parquet, cut short"})
  void exportThatLacksRowsIsRefused(String format, String problem, @TempDir Path out)
      throws IOException {
    HttpServer server = serving("{\"word\":\"a\"}\n{\"wo");
    try {
      String url = urlOf(server);

      Cli.run("export", url, "--out", out, "--format", format, "--version", 1)
          .failed(1, "'words' is not whole", problem);

      assertThat(out.resolve("words")).doesNotExist();
    } finally {
      server.stop(0);
    }
  }

  /** The JVM's flight recorder sees the sync of a file. */
  @Test
  void everyFileIsSyncedBeforeItsFolderAppears(@TempDir Path folder) throws IOException {
    HttpServer server = serving("{\"word\":\"a\"}\n{\"word\":\"b\"}\n");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      Cli.json("export", urlOf(server), "--out", folder.resolve("out"), "--version", 1);
      recording.stop();
      recording.dump(folder.resolve("syncs.jfr"));
    } finally {
      server.stop(0);
    }

    Path file = Folders.files(folder.resolve("out/words")).get(0).getFileName();
    assertThat(RecordingFile.readAllEvents(folder.resolve("syncs.jfr")))
        .map(sync -> String.valueOf(sync.getString("path")))
        .anyMatch(path -> path.endsWith("-open-words/" + file));
  }

  private HttpServer serving(String rows) throws IOException {
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/",
        exchange -> {
          requests.add(exchange.getRequestURI().toString());
          boolean split = exchange.getRequestURI().getPath().contains("/splits/");
          boolean pin = exchange.getRequestURI().getPath().endsWith("/pins");
          byte[] body = (split ? rows : pin ? PINNED : VERSION).getBytes(UTF_8);
          exchange
              .getResponseHeaders()
              .add("Content-Type", split ? "application/x-ndjson" : "application/json");
          exchange.getResponseHeaders().add(Headers.VERSION_ID, "a1");
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
    return server;
  }

  private static String urlOf(HttpServer server) {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }
}
