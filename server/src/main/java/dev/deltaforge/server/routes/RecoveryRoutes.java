package dev.deltaforge.server.routes;

import static dev.deltaforge.server.http.AccessRole.ADMIN;
import static dev.deltaforge.server.http.AccessRole.READ;
import static io.javalin.http.HandlerType.GET;
import static io.javalin.http.HandlerType.PUT;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.deltaforge.client.Query;
import dev.deltaforge.client.Service;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.scan.Split;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.errors.Usage;
import dev.deltaforge.lifecycle.deploy.Deployments;
import dev.deltaforge.protocol.Format;
import dev.deltaforge.protocol.Hold;
import dev.deltaforge.protocol.RolledBack;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.server.http.RequestParameters;
import dev.deltaforge.server.http.Route;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.State;
import io.javalin.http.Context;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** Lets an operator see the batches, undo them, and take the kept input out of the store. */
public record RecoveryRoutes(
    Service service, Store store, Supplier<JobCode> job, TableRoutes tables, Runnable onAccepted) {
  private static final int USUAL_BATCHES = 100;
  private static final int MOST_BATCHES = 10_000;

  private record KeptInput(
      String name,
      long rows,
      long quarantined,
      @JsonInclude(JsonInclude.Include.NON_NULL) String deleteMarker) {}

  public List<Route> routes(RequestLimiters limiters) {
    return List.of(
        new Route(GET, "/v1/batches", READ, limiters.streams(), this::batches),
        new Route(PUT, "/v1/rollbacks/{id}", ADMIN, limiters.uploads(), this::rollBack),
        new Route(PUT, "/v1/approvals/{hold}", ADMIN, limiters.adminTasks(), this::approve),
        new Route(GET, "/v1/versions/{version}/inputs", READ, limiters.reads(), this::inputs),
        // An input has fields that no table publishes, so a reader's token is not enough.
        new Route(GET, "/v1/batches/{id}/refetch", ADMIN, limiters.streams(), this::refetch),
        new Route(GET, "/v1/inputs/{input}/records", ADMIN, limiters.adminTasks(), this::record),
        new Route(
            GET, "/v1/inputs/{input}/splits/{split}", ADMIN, limiters.openStreams(), this::split));
  }

  private void batches(Context request) throws IOException {
    var given = new RequestParameters(request);
    int limit = Math.min(MOST_BATCHES, given.count("limit", USUAL_BATCHES, Integer.MAX_VALUE));
    Responses.json(request, service.batches(given.number("before").orElse(Long.MAX_VALUE), limit));
  }

  private void refetch(Context request) throws IOException {
    var given = new RequestParameters(request);
    int page = (int) Math.min(Integer.MAX_VALUE, given.number("page").orElse(0));
    Responses.json(request, service.refetch(given.pathId(), page));
  }

  private void rollBack(Context request) throws IOException {
    var given = new RequestParameters(request);
    String id = Submission.fresh().withId(new RequestParameters(request).pathId()).id();
    RolledBack accepted = service.rollBack(id, given.requiredNumber("to"), given.flag("confirm"));
    onAccepted.run();
    Responses.json(request, accepted);
  }

  private void approve(Context request) throws IOException {
    Hold approved = service.approve(request.pathParam("hold"));
    onAccepted.run();
    Responses.json(request, approved);
  }

  private void inputs(Context request) throws IOException {
    State state = store.state(new RequestParameters(request).pathNumber("version", Long.MAX_VALUE));
    Set<String> names = new LinkedHashSet<>();
    job.get().graph().inputs().forEach(it -> names.add(it.name()));
    new Deployments(store)
        .inputs().stream().filter(it -> recordsOf(it, state) > 0).forEach(names::add);
    List<KeptInput> inputs =
        names.stream()
            .map(
                it ->
                    new KeptInput(
                        it,
                        recordsOf(it, state),
                        state.digest(SetNames.quarantined(it)).rows(),
                        deleteMarkerOf(it, state)))
            .toList();
    Responses.json(request, Map.of("inputs", inputs));
  }

  /** Returns null unless the input's splits may have remembered deletes. */
  private String deleteMarkerOf(String input, State state) {
    return state.segments(SetNames.order(input)).isEmpty()
        ? null
        : new Deployments(store)
            .declaring(input, job.get())
            .input(Optional.of(input))
            .deleteMarker();
  }

  private static long recordsOf(String input, State state) {
    return state.digest(SetNames.records(input)).rows();
  }

  private void record(Context request) throws IOException {
    var given = new RequestParameters(request);
    Long version = given.number("version").stream().boxed().findAny().orElse(null);
    Responses.json(
        request,
        service.inputRecord(
            new Query(request.pathParam("input"), given.all("key"), version, 1, null)));
  }

  private void split(Context request) throws IOException, InterruptedException {
    var given = new RequestParameters(request);
    long version = given.requiredNumber("version");
    Split split =
        Split.ofInput(
            store,
            version,
            new Deployments(store)
                .declaring(request.pathParam("input"), job.get(), store.version(version)),
            request.pathParam("input"),
            (int) given.pathNumber("split", TableRoutes.MOST_SPLITS),
            given.count("of", 1, TableRoutes.MOST_SPLITS));
    long quarantined =
        store.state(version).digest(SetNames.quarantined(request.pathParam("input"))).rows();
    Usage.require(
        quarantined <= 0 || given.flag("confirm"),
        """
          No split holds quarantined records, of which this input has %d in version %d. A snapshot \
          of the splits would discard them. /v1/quarantined lists those of the newest version. To \
          get the splits without them, add confirm=true."""
            .formatted(quarantined, version));
    tables.send(request, split, version, Format.JSONL);
  }
}
