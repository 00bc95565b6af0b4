package dev.deltaforge.server.routes;

import dev.deltaforge.engine.job.Deployments;
import dev.deltaforge.server.http.Role;
import dev.deltaforge.server.http.Route;
import io.javalin.http.Context;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Puts off writes to an input until a live job declares it. Thread-safe. */
public final class NewInputs {
  private final Deployments deployments;

  /** The inputs that have taken a write, so that the usual request does not read the store. */
  private final Set<String> inUse = ConcurrentHashMap.newKeySet();

  public NewInputs(Deployments deployments) {
    this.deployments = deployments;
  }

  /** Returns the same route, with the check in front if it writes to an input. */
  public Route guard(Route route) {
    if (route.role() != Role.WRITE || !route.path().startsWith("/v1/inputs/{input}/")) {
      return route;
    }
    return new Route(
        route.method(),
        route.path(),
        route.role(),
        route.gate(),
        request -> handle(route, request));
  }

  private void handle(Route route, Context request) throws Exception {
    String input = request.pathParam("input");
    if (!inUse.contains(input)) {
      deployments.requireLiveInput(input);
    }
    route.handler().handle(request);
    inUse.add(input);
  }
}
