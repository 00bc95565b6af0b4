package dev.deltaforge.server.http;

import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpCompliance;
import org.eclipse.jetty.http.HttpException;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpHeaderValue;
import org.eclipse.jetty.http.HttpParser;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.http.HttpVersion;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.internal.HttpConnection;
import org.eclipse.jetty.util.BufferUtil;

/**
 * A connection factory that lets only a few connections at a time send a long request header, which
 * includes the URL. A header is in the heap before its token is checked, and its buffers stay there
 * until the connection ends. So the response to a long one closes the connection.
 *
 * <p>Only the query may be long. A parsed field takes over 100 bytes however short it is, and a
 * list of cookies dozens of times its length, so fields are limited in number and in size.
 */
final class LongHeaderLimiter extends HttpConnectionFactory {
  /** Keys may be URLs of 1 MiB, which grow threefold in a query. */
  private static final int LONGEST_HEADER_BYTES = 8 << 20;

  private static final int USUAL_HEADER_BYTES = 32 << 10;
  private static final int READ_BYTES = 32 << 10;
  private static final int LONG_HEADERS_AT_ONCE = 4;
  private static final int MOST_FIELDS = 128;
  private static final Pattern BAD_ESCAPE = Pattern.compile("%(?!\\p{XDigit}{2})");

  private final Set<EndPoint> withLongHeaders = Collections.newSetFromMap(new WeakHashMap<>());

  LongHeaderLimiter(HttpConfiguration http) {
    super(http);
    http.setRequestHeaderSize(LONGEST_HEADER_BYTES);
    http.setInputBufferSize(READ_BYTES);
    http.addCustomizer(this::endIfLong);
  }

  @Override
  public Connection newConnection(Connector connector, EndPoint peer) {
    var connection =
        new HttpConnection(getHttpConfiguration(), connector, peer) {
          /** Reads the next request, which never waits. See {@link ShortcutHandler}. */
          @Override
          protected Executor getExecutor() {
            return SelectorEndPoint.threadOf(peer);
          }

          @Override
          protected HttpParser newHttpParser(HttpCompliance compliance) {
            var handler = (HttpParser.RequestHandler) super.newHttpParser(compliance).getHandler();
            return new Parser(handler, compliance, peer);
          }

          @Override
          protected RequestHandler newRequestHandler() {
            return new RequestHandler() {
              private int fields;
              private int fieldBytes;

              @Override
              public void startRequest(String method, String uri, HttpVersion version) {
                fields = 0;
                fieldBytes = 0;
                int query = uri.indexOf('?');
                if (method.length() + (query < 0 ? uri.length() : query) > USUAL_HEADER_BYTES) {
                  throw new HttpException.RuntimeException(
                      HttpStatus.URI_TOO_LONG_414, "its path has over 32 KiB");
                }
                // Jetty does not look behind a semicolon, but Javalin decodes that too.
                if (BAD_ESCAPE.matcher(uri).region(0, query < 0 ? uri.length() : query).find()) {
                  throw new HttpException.RuntimeException(
                      HttpStatus.BAD_REQUEST_400, "its path is not percent-encoded");
                }
                super.startRequest(method, uri, version);
              }

              @Override
              public void parsedHeader(HttpField field) {
                fieldBytes += field.getName().length() + field.getValue().length();
                if (++fields > MOST_FIELDS || fieldBytes > USUAL_HEADER_BYTES) {
                  throw tooLarge(
                      "it has over %d header fields, or 32 KiB of them".formatted(MOST_FIELDS));
                }
                // Javalin would obey it, past a proxy's rules for methods.
                if (!field.is("X-HTTP-Method-Override")) {
                  super.parsedHeader(field);
                }
              }

              /** No route reads a trailer, so none is kept. */
              @Override
              public void parsedTrailer(HttpField field) {}
            };
          }
        };
    return configure(connection, connector, peer);
  }

  private static HttpException.RuntimeException tooLarge(String reason) {
    return new HttpException.RuntimeException(
        HttpStatus.REQUEST_HEADER_FIELDS_TOO_LARGE_431, reason);
  }

  private synchronized boolean admitLongHeader(EndPoint peer) {
    withLongHeaders.removeIf(other -> !other.isOpen());
    if (withLongHeaders.size() < LONG_HEADERS_AT_ONCE) {
      withLongHeaders.add(peer);
    }
    return withLongHeaders.contains(peer);
  }

  private synchronized Request endIfLong(Request request, HttpFields.Mutable response) {
    if (withLongHeaders.contains(request.getConnectionMetaData().getConnection().getEndPoint())) {
      response.put(HttpHeader.CONNECTION, HttpHeaderValue.CLOSE);
    }
    return request;
  }

  private final class Parser extends HttpParser {
    private final EndPoint peer;
    private int fieldBytes;

    Parser(RequestHandler handler, HttpCompliance compliance, EndPoint peer) {
      super(handler, LONGEST_HEADER_BYTES, compliance);
      this.peer = peer;
      // This cache would take 100 KB for each connection.
      setHeaderCacheSize(0);
    }

    /**
     * Refuses in the call that passes a limit. The next call may have no bytes, and after such a
     * one Jetty reads on, and closes the connection before the refusal is written.
     */
    @Override
    public boolean parseNext(ByteBuffer bytes) {
      fieldBytes = inFields() ? fieldBytes + bytes.remaining() : 0;
      if (super.parseNext(bytes)) {
        return true;
      }
      if (inHeaderState() && getHeaderLength() > USUAL_HEADER_BYTES && !admitLongHeader(peer)) {
        return refuse(
            bytes,
            new HttpException.RuntimeException(
                HttpStatus.TOO_MANY_REQUESTS_429, "too many long requests are arriving at once"));
      } else if (inFields() && fieldBytes > USUAL_HEADER_BYTES + READ_BYTES) {
        // The parser splits some values into lists before anyone else sees their field.
        return refuse(bytes, tooLarge("its header or trailer has over 32 KiB of fields"));
      }
      return false;
    }

    private boolean inFields() {
      return isState(State.HEADER) || isState(State.TRAILER);
    }

    private boolean refuse(ByteBuffer bytes, HttpException reason) {
      BufferUtil.clear(bytes);
      badMessage(reason);
      return false;
    }
  }
}
