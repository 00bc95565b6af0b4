package dev.deltaforge.server.routes;

import static dev.deltaforge.server.http.AccessRole.ADMIN;
import static dev.deltaforge.server.http.AccessRole.READ;
import static io.javalin.http.HandlerType.GET;
import static io.javalin.http.HandlerType.PUT;

import dev.deltaforge.client.Service;
import dev.deltaforge.protocol.QuarantineList;
import dev.deltaforge.protocol.QuarantineRequest;
import dev.deltaforge.protocol.Submitted;
import dev.deltaforge.server.http.RequestParameters;
import dev.deltaforge.server.http.Route;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** Quarantines input records, lists them and releases them. Any server can, without the leader. */
public record QuarantineRoutes(Service service, Runnable onAccepted) {
  private static final int USUAL_RECORDS = 1000;
  private static final int MOST_RECORDS = 100_000;

  public List<Route> routes(RequestLimiters limiters) {
    String input = "/v1/inputs/{input}";
    return List.of(
        new Route(PUT, input + "/quarantines/{id}", ADMIN, limiters.adminTasks(), this::quarantine),
        new Route(PUT, input + "/releases/{id}", ADMIN, limiters.adminTasks(), this::release),
        new Route(GET, input + "/quarantined", ADMIN, limiters.adminTasks(), this::record),
        new Route(GET, "/v1/quarantined", READ, limiters.adminTasks(), this::list));
  }

  private void quarantine(Context request) throws IOException {
    answer(request, service.quarantine(asked(request)));
  }

  private void release(Context request) throws IOException {
    boolean all = new RequestParameters(request).flag("all");
    answer(request, all ? service.releaseAll(asked(request)) : service.release(asked(request)));
  }

  private void record(Context request) throws IOException {
    List<String> key = new RequestParameters(request).all("key");
    Responses.bytes(
        request,
        ContentType.JSON,
        service.quarantinedRecord(Optional.of(request.pathParam("input")), key));
  }

  private void list(Context request) throws IOException {
    var given = new RequestParameters(request);
    int limit = given.count("limit", USUAL_RECORDS, MOST_RECORDS);
    QuarantineList list = service.quarantined(given.text("input"), limit);
    Responses.json(request, Redaction.ofQuarantined(request, list));
  }

  private void answer(Context request, Submitted accepted) throws IOException {
    onAccepted.run();
    Responses.json(request, accepted);
  }

  private static QuarantineRequest asked(Context request) {
    var given = new RequestParameters(request);
    return new QuarantineRequest(
        new RequestParameters(request).pathId(),
        Optional.of(request.pathParam("input")),
        given.all("key"),
        given.text("fingerprint"),
        given.text("reason").orElse(""));
  }
}
