package dev.deltaforge.s3;

import java.io.IOException;
import java.util.function.Supplier;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;

/**
 * Replaces Apache's client after an {@link Error} within a request, such as a moment's lack of
 * memory, at which that client closes its connection pool for good. Thread-safe.
 */
final class RenewingHttpClient implements SdkHttpClient {
  private final Supplier<SdkHttpClient> clients;
  private SdkHttpClient current;
  private boolean hasFailed;

  RenewingHttpClient(Supplier<SdkHttpClient> clients) {
    this.clients = clients;
    current = clients.get();
  }

  @Override
  public ExecutableHttpRequest prepareRequest(HttpExecuteRequest original) {
    SdkHttpClient client = usable();
    ExecutableHttpRequest request = client.prepareRequest(original);
    return new ExecutableHttpRequest() {
      @Override
      public HttpExecuteResponse call() throws IOException {
        try {
          return request.call();
        } catch (Error e) {
          noteFailure(client);
          throw e;
        }
      }

      @Override
      public void abort() {
        request.abort();
      }
    };
  }

  @Override
  public synchronized String clientName() {
    return current.clientName();
  }

  @Override
  public synchronized void close() {
    current.close();
  }

  private synchronized SdkHttpClient usable() {
    if (hasFailed) {
      current.close();
      current = clients.get();
      hasFailed = false;
    }
    return current;
  }

  /** Allocates nothing, since the heap may still be full. */
  private synchronized void noteFailure(SdkHttpClient client) {
    hasFailed |= client == current;
  }
}
