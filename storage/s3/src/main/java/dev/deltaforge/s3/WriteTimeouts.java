package dev.deltaforge.s3;

import dev.deltaforge.store.io.ProgressDeadline;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;

/**
 * Fails a try whose connection stops taking its body, so that the SDK makes another. A socket's own
 * timeout covers only reads.
 */
record WriteTimeouts(SdkHttpClient client, Duration limit) implements SdkHttpClient {
  @Override
  public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
    return request
        .contentStreamProvider()
        .<ExecutableHttpRequest>map(body -> new Sending(this, request, body))
        .orElseGet(() -> client.prepareRequest(request));
  }

  @Override
  public String clientName() {
    return client.clientName();
  }

  @Override
  public void close() {
    client.close();
  }

  private static final class Sending implements ExecutableHttpRequest {
    private final ExecutableHttpRequest request;
    private final Duration limit;
    private final AtomicLong pieces = new AtomicLong();
    private volatile boolean hasStalled;

    /** Null while the request waits for a connection, which has limits of its own. */
    private ProgressDeadline deadline;

    Sending(WriteTimeouts timeouts, HttpExecuteRequest original, ContentStreamProvider body) {
      limit = timeouts.limit;
      request =
          timeouts.client.prepareRequest(
              HttpExecuteRequest.builder()
                  .request(original.httpRequest())
                  .metricCollector(original.metricCollector().orElse(null))
                  .contentStreamProvider(() -> watched(body.newStream()))
                  .build());
    }

    @Override
    public HttpExecuteResponse call() throws IOException {
      try {
        return request.call();
      } catch (IOException e) {
        throw hasStalled ? new SocketTimeoutException("Write timed out") : e;
      } finally {
        if (deadline != null) {
          deadline.close();
        }
      }
    }

    @Override
    public void abort() {
      request.abort();
    }

    private InputStream watched(InputStream body) {
      return new FilterInputStream(body) {
        @Override
        public int read(byte[] into, int offset, int length) throws IOException {
          if (pieces.getAndIncrement() == 0) {
            deadline = ProgressDeadline.start(limit, pieces::get, Sending.this::giveUp);
          }
          return in.read(into, offset, length);
        }
      };
    }

    private void giveUp() {
      hasStalled = true;
      Bucket.THREADS.execute(request::abort);
    }
  }
}
