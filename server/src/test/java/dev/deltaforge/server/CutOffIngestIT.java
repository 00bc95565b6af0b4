package dev.deltaforge.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.Socket;
import java.net.URI;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An ingest process that loses the storage and the servers, but not its clients. */
class CutOffIngestIT extends ServerCase {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUploadThatWaitsForTheStorageLosesItsConnection(boolean withItsServer) throws Exception {
    var isCutOff = new AtomicBoolean();
    Server server = CutOffUploadsTest.start(rig, isCutOff);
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
      if (withItsServer) {
        isCutOff.set(true);
      } else {
        server.close();
      }

      assertThat(socket.getInputStream().readAllBytes()).isEmpty();
    } finally {
      healed.complete(null);
    }
  }
}
