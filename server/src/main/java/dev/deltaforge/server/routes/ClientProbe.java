package dev.deltaforge.server.routes;

import io.javalin.http.ContentType;
import io.javalin.http.Context;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;

/**
 * Ends long work on a JSON answer once its client has gone. Only a write shows that, so this sends
 * a space now and then, which JSON allows before a value. After the first, a failure can only break
 * the response off.
 */
final class ClientProbe implements Runnable {
  private static final Duration FIRST_AFTER = Duration.ofSeconds(1);
  private static final Duration PERIOD = Duration.ofMillis(100);

  private final Context request;
  private long dueNanos = System.nanoTime() + FIRST_AFTER.toNanos();

  ClientProbe(Context request) {
    this.request = request;
  }

  @Override
  public void run() {
    if (System.nanoTime() - dueNanos < 0) {
      return;
    }
    try {
      request.contentType(ContentType.JSON).res().getOutputStream().write(' ');
      request.res().flushBuffer();
    } catch (IOException gone) {
      throw new UncheckedIOException(gone);
    }
    dueNanos = System.nanoTime() + PERIOD.toNanos();
  }
}
