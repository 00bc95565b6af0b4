package dev.deltaforge.server.http;

import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;
import org.eclipse.jetty.http.HttpCompliance;
import org.eclipse.jetty.http.HttpException;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpHeaderValue;
import org.eclipse.jetty.http.HttpParser;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.internal.HttpConnection;
import org.eclipse.jetty.util.BufferUtil;

/**
 * Makes connections of which only a few at a time may send a long <em>head</em>, that is, URL and
 * headers. A head is in the heap before its token is seen, and its buffers stay there until the
 * connection ends. So the answer to a long one ends the connection.
 */
final class Connections extends HttpConnectionFactory {
  /** Keys may be URLs of 1 MiB, which grow threefold in a query. */
  private static final int LONGEST_HEAD_BYTES = 8 << 20;

  private static final int USUAL_HEAD_BYTES = 32 << 10;
  private static final int READ_BYTES = 32 << 10;
  private static final int LONG_HEADS_AT_ONCE = 4;

  private final Set<EndPoint> withLongHeads = Collections.newSetFromMap(new WeakHashMap<>());

  Connections(HttpConfiguration http) {
    super(http);
    http.setRequestHeaderSize(LONGEST_HEAD_BYTES);
    http.setInputBufferSize(READ_BYTES);
    http.addCustomizer(this::endIfLong);
  }

  @Override
  public Connection newConnection(Connector connector, EndPoint peer) {
    var connection =
        new HttpConnection(getHttpConfiguration(), connector, peer) {
          @Override
          protected HttpParser newHttpParser(HttpCompliance compliance) {
            var handler = (HttpParser.RequestHandler) super.newHttpParser(compliance).getHandler();
            return new Parser(handler, compliance, peer);
          }
        };
    return configure(connection, connector, peer);
  }

  private synchronized boolean admitLongHead(EndPoint peer) {
    withLongHeads.removeIf(other -> !other.isOpen());
    if (withLongHeads.size() < LONG_HEADS_AT_ONCE) {
      withLongHeads.add(peer);
    }
    return withLongHeads.contains(peer);
  }

  private synchronized Request endIfLong(Request request, HttpFields.Mutable answer) {
    if (withLongHeads.contains(request.getConnectionMetaData().getConnection().getEndPoint())) {
      answer.put(HttpHeader.CONNECTION, HttpHeaderValue.CLOSE);
    }
    return request;
  }

  private final class Parser extends HttpParser {
    private final EndPoint peer;

    Parser(RequestHandler handler, HttpCompliance compliance, EndPoint peer) {
      super(handler, LONGEST_HEAD_BYTES, compliance);
      this.peer = peer;
    }

    @Override
    public boolean parseNext(ByteBuffer bytes) {
      if (inHeaderState() && getHeaderLength() > USUAL_HEAD_BYTES && !admitLongHead(peer)) {
        BufferUtil.clear(bytes);
        badMessage(
            new HttpException.RuntimeException(
                HttpStatus.TOO_MANY_REQUESTS_429, "too many long requests are arriving at once"));
        return false;
      }
      return super.parseNext(bytes);
    }
  }
}
