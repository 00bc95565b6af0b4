package dev.deltaforge.server.routes;

import static dev.deltaforge.server.http.AccessRole.ANYONE;
import static io.javalin.http.HandlerType.POST;

import dev.deltaforge.server.election.Election;
import dev.deltaforge.server.http.RequestLimiter;
import dev.deltaforge.server.http.Route;
import io.javalin.http.Context;
import io.javalin.http.ForbiddenResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * The calls between a store's servers. They need no token, since the election authenticates them.
 */
public record PeerRoutes(Election election) {
  /** Each has a limiter of its own, so that no crowd of clients makes this server seem silent. */
  public List<Route> routes() {
    return List.of(
        route(Election.STATUS_PATH, new RequestLimiter("statuses", 64, 64, Duration.ZERO)),
        route(
            Election.REQUESTS_PATH,
            new RequestLimiter("forwarded requests", 2048, 2048, Duration.ZERO)));
  }

  private Route route(String path, RequestLimiter limiter) {
    return new Route(POST, path, ANYONE, limiter, request -> reply(path, request));
  }

  private void reply(String path, Context request) throws IOException {
    byte[] reply =
        election
            .reply(path, request.header(Election.LABEL), request.bodyInputStream())
            .orElseThrow(() -> new ForbiddenResponse("Only this store's servers may call this."));
    Responses.bytes(request, "application/octet-stream", reply);
  }
}
