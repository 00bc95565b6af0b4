package dev.deltaforge.server.routes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.javalin.Javalin;
import io.javalin.http.Context;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ClientProbeTest {
  private final CompletableFuture<Void> work = new CompletableFuture<>();
  private final Javalin server =
      Javalin.create(config -> config.routes.get("/", this::answer)).start("127.0.0.1", 0);

  @AfterEach
  void stop() {
    work.complete(null);
    server.stop();
  }

  @Test
  void aClientThatWaitsGetsTheWholeAnswer() throws IOException {
    try (InputStream body = URI.create("http://127.0.0.1:" + server.port()).toURL().openStream()) {
      assertThat(body.read()).isEqualTo(' ');
      work.complete(null);

      assertThat(new String(body.readAllBytes(), UTF_8).strip()).isEqualTo("[1]");
    }
  }

  @Test
  void theWorkEndsOnceItsClientHasGone() throws IOException {
    try (Socket client = new Socket(InetAddress.getByName("127.0.0.1"), server.port())) {
      client.getOutputStream().write("GET / HTTP/1.1\r\nHost: here\r\n\r\n".getBytes(UTF_8));
      assertThat(client.getInputStream().read()).isPositive();
    }

    assertThat(work).failsWithin(Duration.ofMinutes(1));
  }

  private void answer(Context request) throws IOException, InterruptedException {
    try {
      for (var probe = new ClientProbe(request); !work.isDone(); Thread.sleep(10)) {
        probe.run();
      }
      Responses.json(request, List.of(1));
    } catch (UncheckedIOException gone) {
      work.completeExceptionally(gone);
    }
  }
}
