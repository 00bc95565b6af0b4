package dev.deltaforge.server;

import static dev.deltaforge.server.Rig.BATCH;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.deltaforge.client.Client;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Staged files that wait while their unchanged record is replaced, and its version expires. */
class PausedBatchesTest extends ServerCase {
  private static final String TEXT = "old ".repeat(100);

  private final AtomicInteger overtakings = new AtomicInteger();
  private Client client;
  private Path file;

  /** Every lease has run out by its clock. */
  private Store later;

  @BeforeEach
  void publishARecord() throws IOException {
    client = Rig.client(rig.start());
    file = Files.write(folder.resolve("a.jsonl"), Rig.document("1", TEXT));
    Rig.submit(client, "1", TEXT);
    client.run("auto");
    Clock clock = Clock.offset(Clock.systemUTC(), Duration.ofHours(2));
    later = Store.open(new LocalStorage(folder.resolve("store")), clock);
  }

  @AfterEach
  void close() {
    later.close();
  }

  @Test
  void aReceiptNeedsNeitherItsFileNorAnOldVersion() {
    String receipt = client.stage(BATCH, file);
    overtake();

    client.accept(BATCH, List.of(receipt));

    client.run("auto");
    assertThat(words(client)).isEqualTo(Map.of("old", 100L));
  }

  @Test
  void aClientThatIsOvertakenEveryTimeSendsItsFilesTwice() throws Exception {
    URI server = URI.create(rig.start().url());
    HttpServer slowLink =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    slowLink.createContext("/", call -> forward(call, server));
    slowLink.createContext(
        "/v1/inputs/documents/batches",
        call -> {
          if (call.getRequestURI().getPath().endsWith("/files")) {
            // So the client stages its files, as it does with large ones.
            call.getRequestBody().readAllBytes();
            call.sendResponseHeaders(413, -1);
            call.close();
            return;
          }
          overtake();
          forward(call, server);
        });
    slowLink.start();
    try {
      URI link = URI.create("http://127.0.0.1:" + slowLink.getAddress().getPort());
      new Client(List.of(link), null, Duration.ofSeconds(5)).submit(BATCH, List.of(file, file));
    } finally {
      slowLink.stop(0);
    }

    assertThat(overtakings).hasValue(2);
    client.run("auto");
    assertThat(words(client)).isEqualTo(Map.of("old", 100L));
  }

  private void overtake() {
    overtakings.incrementAndGet();
    Rig.submit(client, "1", "new");
    client.run("auto");
    assertThat(later.clean(1).oldestKept()).isEqualTo(later.head().number());
  }

  private void forward(HttpExchange call, URI server) throws IOException {
    var request =
        HttpRequest.newBuilder(server.resolve(call.getRequestURI()))
            .method(
                call.getRequestMethod(),
                BodyPublishers.ofByteArray(call.getRequestBody().readAllBytes()));
    call.getRequestHeaders()
        .forEach(
            (name, values) -> {
              if (name.startsWith("Deltaforge")) {
                request.header(name, values.get(0));
              }
            });
    var answer =
        HttpClient.newHttpClient().sendAsync(request.build(), BodyHandlers.ofByteArray()).join();
    if (answer.statusCode() == 400) {
      // The next try finds its record unchanged again.
      Rig.submit(client, "1", TEXT);
      client.run("auto");
    }
    call.getResponseHeaders().put("Content-Type", answer.headers().allValues("Content-Type"));
    call.sendResponseHeaders(answer.statusCode(), answer.body().length);
    call.getResponseBody().write(answer.body());
    call.close();
  }
}
