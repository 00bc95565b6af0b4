package dev.deltaforge.server.routes;

import static dev.deltaforge.server.http.AccessRole.ADMIN;
import static dev.deltaforge.server.http.AccessRole.READ;
import static io.javalin.http.HandlerType.GET;
import static io.javalin.http.HandlerType.POST;

import dev.deltaforge.server.http.RequestParameters;
import dev.deltaforge.server.http.Route;
import dev.deltaforge.server.service.LocalService;
import io.javalin.http.Context;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Shows what became of each deployment, and ends one that is being built. No route loads code. */
public record DeploymentRoutes(LocalService service) {
  public List<Route> routes(RequestLimiters limiters) {
    return List.of(
        new Route(GET, "/v1/deployments", READ, limiters.waits(), this::list),
        new Route(POST, "/v1/deployments/cancellations", ADMIN, limiters.waits(), this::cancel));
  }

  private void list(Context request) throws IOException {
    Responses.report(request, FailedStep.addedTo(service.deployments()));
  }

  private void cancel(Context request) throws IOException {
    long upTo =
        new RequestParameters(request)
            .requiredUpTo(
                "deployment", () -> service.deployments().at("/deployments/0/number").asLong());
    Responses.json(request, Map.of("cancelled", service.cancelDeployment(upTo)));
  }
}
