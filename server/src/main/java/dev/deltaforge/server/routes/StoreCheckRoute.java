package dev.deltaforge.server.routes;

import static dev.deltaforge.server.http.AccessRole.ANYONE;
import static io.javalin.http.HandlerType.GET;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.server.http.RequestLimiter;
import dev.deltaforge.server.http.Route;
import io.javalin.http.Context;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Tells anyone whether this server reaches its store, and nothing of why not. Callers have no
 * token, so they have slots of their own, and together cause one look a second. Thread-safe.
 */
final class StoreCheckRoute {
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);
  private static final int SLOTS = 16;

  private final HeadReader head;
  private final Consumer<Context> answer;
  private long nextLookNanos = System.nanoTime();
  private boolean wasReached;

  StoreCheckRoute(HeadReader head, Consumer<Context> answer) {
    this.head = head;
    this.answer = answer;
  }

  Route route() {
    var limiter = new RequestLimiter("checks of its store", SLOTS, SLOTS, Duration.ZERO);
    return new Route(GET, "/readyz", ANYONE, limiter, this::check);
  }

  private void check(Context request) throws InterruptedException {
    if (!reachesStore()) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE, "This server cannot read its store. GET /v1/status says why.");
    }
    answer.accept(request);
  }

  private synchronized boolean reachesStore() throws InterruptedException {
    if (System.nanoTime() - nextLookNanos >= 0) {
      try {
        var unused = head.position();
        wasReached = true;
      } catch (DeltaForgeException unconfirmed) {
        wasReached = false;
      }
      nextLookNanos = System.nanoTime() + BETWEEN_LOOKS.toNanos();
    }
    return wasReached;
  }
}
