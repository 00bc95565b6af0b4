package dev.deltaforge.server.routes;

import static dev.deltaforge.protocol.json.Json.WIRE;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.errors.Usage;
import dev.deltaforge.server.metrics.Metrics;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import io.javalin.http.Header;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/** The bodies of successful responses. */
public final class Responses {
  private Responses() {}

  public static void json(Context request, Object value) throws IOException {
    bytes(request, ContentType.JSON, WIRE.write(value));
  }

  /** As {@link #json}, for what tells of runs or deployments, and so needs {@link Redaction}. */
  static void report(Context request, Object value) throws IOException {
    json(request, Redaction.ofReport(request, value));
  }

  static void bytes(Context request, String type, byte[] body) throws IOException {
    if (!request.res().isCommitted()) {
      request.contentType(type).res().setContentLength(body.length);
    }
    request.res().getOutputStream().write(body);
  }

  /**
   * Returns a body that is sent in chunks. Only the return of the handler sends the last chunk, so
   * a writer that closes its stream while failing cannot make half a response look whole.
   */
  static OutputStream stream(Context request, String type) throws IOException {
    Usage.require(
        !request.protocol().equals("HTTP/1.0"),
        "Use HTTP/1.1: under 1.0, a broken stream looks like a whole one.");
    // Or else a request with "Connection: close" would get a body that ends with the connection.
    request.contentType(type).header(Header.TRANSFER_ENCODING, "chunked");
    return new FilterOutputStream(request.res().getOutputStream()) {
      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        out.write(bytes, offset, length);
      }

      @Override
      public void flush() {}

      @Override
      public void close() {}
    };
  }

  /** Answers a scrape by Prometheus. */
  public static void metrics(Context request, Metrics metrics) throws IOException {
    bytes(request, "text/plain; version=0.0.4; charset=utf-8", metrics.scrape().getBytes(UTF_8));
  }
}
