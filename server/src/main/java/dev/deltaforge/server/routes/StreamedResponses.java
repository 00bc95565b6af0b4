package dev.deltaforge.server.routes;

import dev.deltaforge.server.http.RequestLimiter;
import io.javalin.http.Context;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Sends streamed responses, and lets a client learn why one broke off. Thread-safe.
 *
 * <p>A long response keeps its turn for as long as its client reads. So short ones, such as a
 * follower's, have other turns, which end before anything is sent.
 *
 * <p>Once the status has left, a failure can only break the connection, and the client asks again.
 * That response is first computed without sending it. So a failure that lasts gets its status and
 * its message, and one that has passed costs only a second read.
 */
final class StreamedResponses {
  private static final int MOST_REMEMBERED = 4096;
  private static final int SHORT_BYTES = 128 << 10;

  /** Writes the same response each time that it is called. */
  interface Body {
    void writeTo(OutputStream out) throws IOException;
  }

  /** The hashes of the URLs that last failed, oldest first. A URL itself may have megabytes. */
  private final Set<Integer> failed = new LinkedHashSet<>();

  private final RequestLimiters limiters;

  /** Holds a response until it is whole, or turns out to be long. */
  private static final class ShortBuffer extends OutputStream {
    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    private boolean overflowed;

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] from, int offset, int length) throws IOException {
      overflowed |= length > SHORT_BYTES - bytes.size();
      if (overflowed) {
        throw new IOException("The response is long.");
      }
      bytes.write(from, offset, length);
    }
  }

  StreamedResponses(RequestLimiters limiters) {
    this.limiters = limiters;
  }

  void send(Context request, String type, Body body) throws IOException, InterruptedException {
    var buffer = new ShortBuffer();
    try (RequestLimiter.Permit turn = limiters.streams().enter()) {
      body.writeTo(buffer);
    } catch (IOException | RuntimeException failure) {
      if (!buffer.overflowed) {
        throw failure;
      }
    }

    if (buffer.overflowed) {
      sendLong(request, type, body);
    } else {
      buffer.bytes.writeTo(Responses.stream(request, type));
    }
  }

  /** As {@link #send}, for a response that is likely to be long. */
  void sendLong(Context request, String type, Body body) throws IOException, InterruptedException {
    try (RequestLimiter.Permit turn = limiters.downloads().enter()) {
      stream(request, type, body);
    }
  }

  private void stream(Context request, String type, Body body) throws IOException {
    int url = (request.path() + "?" + request.queryString()).hashCode();
    OutputStream out = Responses.stream(request, type);
    try {
      if (hasFailed(url)) {
        body.writeTo(OutputStream.nullOutputStream());
        forget(url);
      }
      body.writeTo(out);
    } catch (RuntimeException | Error failure) {
      remember(url);
      throw failure;
    }
  }

  private synchronized boolean hasFailed(int url) {
    return failed.contains(url);
  }

  private synchronized void forget(int url) {
    failed.remove(url);
  }

  private synchronized void remember(int url) {
    if (failed.add(url) && failed.size() > MOST_REMEMBERED) {
      failed.remove(failed.iterator().next());
    }
  }
}
