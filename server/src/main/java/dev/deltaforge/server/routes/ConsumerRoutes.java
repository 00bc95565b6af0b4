package dev.deltaforge.server.routes;

import static dev.deltaforge.server.http.AccessRole.READ;
import static dev.deltaforge.server.http.AccessRole.WRITE;
import static io.javalin.http.HandlerType.DELETE;
import static io.javalin.http.HandlerType.GET;
import static io.javalin.http.HandlerType.PUT;

import dev.deltaforge.errors.Usage;
import dev.deltaforge.protocol.ConsumerLimit;
import dev.deltaforge.server.http.RequestParameters;
import dev.deltaforge.server.http.Route;
import dev.deltaforge.store.Consumers;
import dev.deltaforge.store.metadata.Registry;
import dev.deltaforge.store.metadata.Revisions;
import io.javalin.http.Context;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/** Keeps the positions of named consumers. Any server can, without the leader. */
public record ConsumerRoutes(Consumers consumers) {
  public List<Route> routes(RequestLimiters limiters) {
    return List.of(
        new Route(GET, "/v1/consumers", READ, limiters.adminTasks(), this::list),
        new Route(PUT, "/v1/consumers/{name}", WRITE, limiters.adminTasks(), this::save),
        new Route(DELETE, "/v1/consumers/{name}", WRITE, limiters.adminTasks(), this::remove));
  }

  /** Returns null if the request names neither bound. */
  static ConsumerLimit limitIn(Context request) {
    var given = new RequestParameters(request);
    OptionalLong versions = given.number("keep");
    OptionalLong seconds = given.number("keep_seconds");
    return versions.isEmpty() && seconds.isEmpty()
        ? null
        : new ConsumerLimit(
            versions.orElse(ConsumerLimit.DEFAULT.versions()),
            seconds.orElse(ConsumerLimit.DEFAULT.seconds()));
  }

  /** Returns the revision of the consumers and connectors that a request has seen. */
  static long revisionIn(Context request) {
    return new RequestParameters(request).upTo().orElse(Revisions.NONE_SEEN);
  }

  private void list(Context request) throws IOException {
    Registry registry = consumers.registry();
    Responses.json(
        request,
        Map.of(
            "revision", registry.revisions().newest(), "consumers", consumers.statusOf(registry)));
  }

  private void save(Context request) throws IOException {
    var given = new RequestParameters(request);
    long version = given.requiredNumber("version");
    Optional<String> id = given.text("version_id");
    Usage.require(
        version == 0 || !id.isEmpty(),
        "Give the id of version %d as 'version_id'.".formatted(version));
    Responses.json(
        request,
        consumers.save(
            request.pathParam("name"),
            version,
            id.orElse(null),
            limitIn(request),
            revisionIn(request)));
  }

  private void remove(Context request) throws IOException {
    Responses.json(
        request,
        Map.of("removed", consumers.remove(request.pathParam("name"), revisionIn(request))));
  }
}
