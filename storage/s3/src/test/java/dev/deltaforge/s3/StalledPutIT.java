package dev.deltaforge.s3;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.regions.Region;

class StalledPutIT {
  /** More than the buffers of a connection hold. */
  private static final int BYTES = 48 << 20;

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aPutWhoseConnectionTakesNoMoreBytesIsSentAgain() throws IOException {
    var tries = new AtomicInteger();
    var received = new AtomicLong();
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/",
        put -> {
          if (tries.incrementAndGet() > 1) {
            received.set(put.getRequestBody().transferTo(OutputStream.nullOutputStream()));
            put.getResponseHeaders().add("ETag", "\"1-1\"");
            put.sendResponseHeaders(200, -1);
            put.close();
          }
        });
    server.start();
    try (var client =
        Clients.builder()
            .endpointOverride(URI.create("http://127.0.0.1:" + server.getAddress().getPort()))
            .region(Region.US_EAST_1)
            .credentialsProvider(() -> AwsBasicCredentials.create("test", "test"))
            .build()) {
      var storage = new S3Storage(Bucket.at("s3://bucket/store", () -> client));

      assertThat(storage.putIfAbsent("file", new byte[BYTES])).isTrue();
      assertThat(received).hasValue(BYTES);
    } finally {
      server.stop(0);
    }
  }
}
