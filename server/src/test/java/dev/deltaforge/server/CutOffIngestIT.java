package dev.deltaforge.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.Socket;
import java.net.URI;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** An ingest process that loses the storage and the servers, but not its clients. */
class CutOffIngestIT extends ServerCase {
  @Test
  void anUploadThatWaitsForTheStorageLosesItsConnection() throws Exception {
    Server server = rig.start();
    var isWriting = new AtomicBoolean();
    var healed = new CompletableFuture<Void>();
    var ingest =
        rig.startIngest(
            folder.resolve("store"),
            (method, arguments) -> {
              if (method.equals("create")) {
                isWriting.set(true);
                healed.join();
              }
            },
            server);
    URI url = URI.create(ingest.url());
    String line = "{\"id\":\"1\",\"text\":\"a\"}\n";
    String head =
        "PUT /v1/inputs/documents/batches/a HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n";

    try (var socket = new Socket(url.getHost(), url.getPort())) {
      socket.getOutputStream().write((head.formatted(line.length()) + line).getBytes(UTF_8));
      await(isWriting::get);
      server.close();

      assertThat(socket.getInputStream().readAllBytes()).isEmpty();
    } finally {
      healed.complete(null);
    }
  }
}
