package dev.deltaforge.server.http;

import io.javalin.http.Handler;
import io.javalin.http.HandlerType;
import java.util.Optional;

/** A kind of request: who may make it, where it queues, and what answers it. */
public record Route(
    HandlerType method,
    String path,
    AccessRole role,
    RequestLimiter limiter,
    Handler handler,
    Optional<Shortcut> shortcut) {
  public Route(
      HandlerType method, String path, AccessRole role, RequestLimiter limiter, Handler handler) {
    this(method, path, role, limiter, handler, Optional.empty());
  }
}
