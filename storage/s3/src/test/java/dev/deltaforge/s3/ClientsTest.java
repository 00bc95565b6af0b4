package dev.deltaforge.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;

class ClientsTest {
  /** Apache's client answers any error within a request by closing its pool for good. */
  @Test
  void aClientOutlivesAnErrorWithinOneRequest() throws IOException {
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/",
        put -> {
          put.getRequestBody().transferTo(OutputStream.nullOutputStream());
          put.getResponseHeaders().add("ETag", "\"1-1\"");
          put.sendResponseHeaders(200, -1);
          put.close();
        });
    server.start();
    try (var client =
        Clients.builder()
            .endpointOverride(URI.create("http://127.0.0.1:" + server.getAddress().getPort()))
            .region(Region.US_EAST_1)
            .credentialsProvider(() -> AwsBasicCredentials.create("test", "test"))
            .build()) {
      Bucket bucket = Bucket.at("s3://bucket/store", () -> client);
      var body = RequestBody.fromContentProvider(FailsOnTheWire::new, 1, "text/plain");
      assertThatThrownBy(() -> new NewObject(bucket, "first").put(body))
          .isInstanceOf(OutOfMemoryError.class);

      assertThat(new S3Storage(bucket).putIfAbsent("second", new byte[1])).isTrue();
    } finally {
      server.stop(0);
    }
  }

  /** The SDK also reads a body beforehand, to sign it. */
  private static final class FailsOnTheWire extends ByteArrayInputStream {
    FailsOnTheWire() {
      super(new byte[1]);
    }

    @Override
    public synchronized int read(byte[] into, int offset, int length) {
      if (StackWalker.getInstance()
          .walk(frames -> frames.anyMatch(it -> it.getClassName().startsWith("org.apache.hc.")))) {
        throw new OutOfMemoryError("unable to create native thread");
      }
      return super.read(into, offset, length);
    }
  }
}
