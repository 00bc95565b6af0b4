package dev.deltaforge.server.routes;

import com.github.luben.zstd.ZstdOutputStream;
import io.javalin.http.Context;
import io.javalin.http.Header;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Collections;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.eclipse.jetty.http.QuotedQualityCSV;

/**
 * Compresses a streamed response, at the quickest level, for a client that accepts zstd or gzip.
 */
record CompressedBody(String coding, StreamedResponses.Body plain)
    implements StreamedResponses.Body {
  private static final int BUFFER_BYTES = 32 << 10;

  /** Returns the body as the request wants it, and names its coding in the response. */
  static StreamedResponses.Body forRequest(Context request, StreamedResponses.Body plain) {
    var accepted = new QuotedQualityCSV(new String[] {"zstd", "gzip"});
    Collections.list(request.req().getHeaders(Header.ACCEPT_ENCODING)).forEach(accepted::addValue);
    request.header(Header.VARY, Header.ACCEPT_ENCODING);
    for (String coding : accepted) {
      if (coding.equals("zstd") || coding.equals("gzip")) {
        request.header(Header.CONTENT_ENCODING, coding);
        return new CompressedBody(coding, plain);
      }
    }
    return plain;
  }

  @Override
  public void writeTo(OutputStream out) throws IOException {
    try (OutputStream packed =
        coding.equals("zstd") ? new ZstdOutputStream(out, 1) : new QuickGzip(out)) {
      plain.writeTo(packed);
    }
  }

  private static final class QuickGzip extends GZIPOutputStream {
    QuickGzip(OutputStream out) throws IOException {
      super(out, BUFFER_BYTES);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
