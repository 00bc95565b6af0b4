package dev.deltaforge.server.http;

import io.javalin.http.Context;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The ids that clients gave the requests now being handled, at most one for each thread. A client
 * whose connection is silent asks for its id on another, and so learns whether an answer will come.
 */
final class HeldRequests {
  private static final String HEADER = "DeltaForge-Request";

  private final Set<String> ids = ConcurrentHashMap.newKeySet();

  /** Notes a request's id or, for a health check, answers for it. Returns what forgets the id. */
  Runnable begin(Route route, Context request) {
    String id = request.header(HEADER);
    if (id != null && route.path().equals("/healthz")) {
      request.header("DeltaForge-Holds", String.valueOf(ids.contains(id)));
      // A load balancer then has to choose again, and may choose the process that holds it.
      request.header("Connection", "close");
    } else if (id != null && ids.add(id)) {
      return () -> ids.remove(id);
    }
    return () -> {};
  }
}
