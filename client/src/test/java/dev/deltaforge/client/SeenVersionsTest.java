package dev.deltaforge.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.deltaforge.protocol.ConnectorSpec;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class SeenVersionsTest {
  private static final byte[] ANSWER =
      """
      {"version": 1, "input_version": 1, "rows": [], "servers": [],
       "running": {"version": 9}, "verifying": [{"version": 5}],
       "sinks": [{"position": {"name": "a", "version": 7}}, {}]}"""
          .getBytes(UTF_8);

  @Test
  void atLeastRisesToEachPublishedVersionThatAnAnswerNames() throws IOException {
    AtomicReference<String> query = new AtomicReference<>();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getByName("127.0.0.1"), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          query.set(exchange.getRequestURI().getQuery());
          exchange.getResponseHeaders().add("Content-Type", "application/json");
          exchange.sendResponseHeaders(200, ANSWER.length);
          exchange.getResponseBody().write(ANSWER);
          exchange.close();
        });
    server.start();
    URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    try (Client client = new Client(List.of(url), null, Duration.ofSeconds(5))) {
      client.activity();
      client.rowsAtLeast(0, Query.of("table"));
      assertThat(query.get()).contains("at_least=5");

      client.connectors(ConnectorSpec.Kind.SINK);
      client.rowsAtLeast(0, Query.of("table"));
      assertThat(query.get()).contains("at_least=7");
    } finally {
      server.stop(0);
    }
  }
}
