package dev.deltaforge.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.server.metrics.Metrics;
import io.javalin.http.HandlerType;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ShortcutHandlerTest {
  /** That takes long, and the thread has other connections to serve. */
  @Test
  void theThreadThatReadsRequestsDoesNotLookUpAConnectionsUser() throws IOException {
    Shortcut shortcut =
        (path, query, notes, thread) ->
            CompletableFuture.completedFuture(Optional.of("by the shortcut".getBytes(UTF_8)));
    var route =
        new Route(
            HandlerType.GET,
            "/v1/status",
            AccessRole.READ,
            new RequestLimiter("reads", 2, 2, Duration.ofMinutes(1)),
            request -> request.result("by the route"),
            Optional.of(shortcut));
    var address =
        new ListenAddress(
            "127.0.0.1", 0, new AccessCheck.Tokens(Map.of()), Optional.empty(), Optional.empty());
    try (var listener = new Listener(address, List.of(route), new Metrics());
        var client =
            new Socket(InetAddress.getLoopbackAddress(), URI.create(listener.url()).getPort())) {
      String head = "GET /v1/status HTTP/1.1\r\nHost: 127.0.0.1\r\n";
      client
          .getOutputStream()
          .write((head + "\r\n" + head + "Connection: close\r\n\r\n").getBytes(UTF_8));

      assertThat(new String(client.getInputStream().readAllBytes(), UTF_8))
          .containsSubsequence("by the route", "by the shortcut");
    }
  }
}
