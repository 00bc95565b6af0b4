package dev.deltaforge.server.http;

import dev.deltaforge.server.metrics.Metrics;
import io.javalin.http.ContentType;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.http.pathmap.UriTemplatePathSpec;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;

/**
 * Tries a route's {@link Shortcut} on the thread that has read the request, since to wake another
 * costs more than a lookup in memory. Every other request goes to the pool of threads, and so does
 * every refusal and failure, which only the route itself reports.
 */
final class ShortcutHandler extends Handler.Wrapper {
  /** No limiter counts these answers, so one may hold no more than its connection's buffers do. */
  private static final int LARGEST_ANSWER = 32 << 10;

  private record Entry(
      Route route, UriTemplatePathSpec path, Consumer<RequestParameters> queryCheck) {}

  private final List<Entry> entries;
  private final AccessCheck access;
  private final List<HttpField> headers;
  private final Metrics metrics;

  ShortcutHandler(
      List<Route> routes,
      OpenApi api,
      AccessCheck access,
      List<HttpField> headers,
      Metrics metrics) {
    this.headers = headers;
    this.access = access;
    this.metrics = metrics;
    entries =
        routes.stream()
            .filter(route -> route.shortcut().isPresent())
            .map(it -> new Entry(it, new UriTemplatePathSpec(it.path()), api.checkOf(it)))
            .toList();
  }

  @Override
  public InvocationType getInvocationType() {
    return InvocationType.NON_BLOCKING;
  }

  @Override
  public boolean handle(Request request, Response response, Callback done) {
    String path = request.getHttpURI().getPath();
    for (Entry entry : entries) {
      Map<String, String> names = isPlain(request, entry) ? entry.path.getPathParams(path) : null;
      if (names != null && !access.mayBeSlow(request)) {
        long start = System.nanoTime();
        var unused =
            attempt(entry, names, request)
                .exceptionally(failure -> Optional.empty())
                .thenAccept(
                    answer ->
                        answer
                            .filter(json -> json.length <= LARGEST_ANSWER)
                            .ifPresentOrElse(
                                json -> send(entry.route, json, start, response, done),
                                () -> handOver(request, response, done)))
                .exceptionally(
                    failure -> {
                      done.failed(failure);
                      return null;
                    });
        return true;
      }
    }
    handOver(request, response, done);
    return true;
  }

  /** Only the router decodes a path, and only a route reads a body. */
  private static boolean isPlain(Request request, Entry entry) {
    return request.getMethod().equals(entry.route.method().name())
        && request.getHttpURI().getPath().indexOf('%') < 0
        && request.getLength() <= 0
        && !request.getHeaders().contains(HttpHeader.TRANSFER_ENCODING);
  }

  private CompletableFuture<Optional<byte[]>> attempt(
      Entry entry, Map<String, String> names, Request request) {
    try {
      access.check(request, entry.route.role());
      var query = new RequestParameters(request.getHttpURI().getQuery());
      entry.queryCheck.accept(query);
      Executor thread =
          SelectorEndPoint.threadOf(request.getConnectionMetaData().getConnection().getEndPoint());
      return entry.route.shortcut().orElseThrow().answer(names, query, request, thread);
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private void send(Route route, byte[] json, long start, Response response, Callback done) {
    headers.forEach(response.getHeaders()::add);
    response.getHeaders().add(HttpHeader.CONTENT_TYPE, ContentType.JSON);
    metrics.answered(
        route.method().name(), route.path(), HttpStatus.OK_200, System.nanoTime() - start);
    response.write(true, ByteBuffer.wrap(json), done);
  }

  private void handOver(Request request, Response response, Callback done) {
    try {
      request.getComponents().getExecutor().execute(() -> route(request, response, done));
    } catch (RejectedExecutionException stopping) {
      done.failed(stopping);
    }
  }

  private void route(Request request, Response response, Callback done) {
    try {
      if (!super.handle(request, response, done)) {
        Response.writeError(request, response, done, HttpStatus.NOT_FOUND_404);
      }
    } catch (Throwable failure) {
      done.failed(failure);
    }
  }
}
