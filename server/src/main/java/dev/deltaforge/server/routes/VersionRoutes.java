package dev.deltaforge.server.routes;

import static dev.deltaforge.server.http.AccessRole.ADMIN;
import static dev.deltaforge.server.http.AccessRole.READ;
import static io.javalin.http.HandlerType.GET;
import static io.javalin.http.HandlerType.POST;

import dev.deltaforge.client.Service;
import dev.deltaforge.engine.report.VersionReport;
import dev.deltaforge.lifecycle.deploy.BundleSweep;
import dev.deltaforge.server.http.RequestParameters;
import dev.deltaforge.server.http.Route;
import dev.deltaforge.server.schedule.UnsavedRetention;
import dev.deltaforge.store.Pin;
import dev.deltaforge.store.RetentionOptions;
import dev.deltaforge.store.Store;
import io.javalin.http.Context;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;

/** Describes the kept versions, and decides which stay. */
public final class VersionRoutes {
  private static final int USUAL_VERSIONS = 20;
  private static final int MOST_VERSIONS = 10_000;
  private static final int USUAL_LEASE_SECONDS = 600;
  private static final int LONGEST_LEASE_SECONDS = 24 * 3600;

  private record Pinned(long version, Instant until) {}

  private record Lease(Pin pin, long endNanos) {}

  private final Service service;
  private final Store store;
  private final UnsavedRetention retention;

  /** Readers of one version share a pin, so that no number of them can swell the store's log. */
  private final Map<Long, Lease> leases = new HashMap<>();

  public VersionRoutes(Service service, Store store, UnsavedRetention retention) {
    this.service = service;
    this.store = store;
    this.retention = retention;
  }

  public List<Route> routes(RequestLimiters limiters) {
    return List.of(
        new Route(GET, "/v1/tables/{table}/schema", READ, limiters.reads(), this::schema),
        new Route(GET, "/v1/versions", READ, limiters.streams(), this::history),
        new Route(GET, "/v1/versions/{version}", READ, limiters.reads(), this::version),
        new Route(POST, "/v1/versions/{version}/pins", READ, limiters.streams(), this::pin),
        new Route(POST, "/v1/cleanups", ADMIN, limiters.adminTasks(), this::clean));
  }

  private void history(Context request) throws IOException {
    int limit =
        Math.min(
            MOST_VERSIONS,
            new RequestParameters(request).count("limit", USUAL_VERSIONS, Integer.MAX_VALUE));
    Responses.report(request, service.history(limit));
  }

  private void version(Context request) throws IOException {
    long number = new RequestParameters(request).pathNumber("version", Long.MAX_VALUE);
    Responses.report(request, VersionReport.of(store, store.version(number)));
  }

  private void pin(Context request) throws IOException {
    var given = new RequestParameters(request);
    int seconds = given.count("seconds", USUAL_LEASE_SECONDS, LONGEST_LEASE_SECONDS);
    long number = given.pathNumber("version", Long.MAX_VALUE);
    Responses.json(request, new Pinned(number, extend(number, Duration.ofSeconds(seconds))));
  }

  private void clean(Context request) throws IOException {
    var given = new RequestParameters(request);
    int asked = given.count("keep", 0, Integer.MAX_VALUE);
    RetentionOptions unsaved = retention.options();
    OptionalInt keep = asked > 0 ? OptionalInt.of(asked) : unsaved.versions();
    Optional<Duration> age =
        given.number("keep_seconds").stream()
            .mapToObj(Duration::ofSeconds)
            .findAny()
            .or(unsaved::age);
    Responses.json(
        request,
        BundleSweep.after(store.clean(new RetentionOptions(keep, age), lastToClean(given)), store));
  }

  /** A clean-up without options does only what the server does by itself. */
  private long lastToClean(RequestParameters given) {
    return given.text("keep").or(() -> given.text("keep_seconds")).isEmpty()
        ? given.upTo().orElse(Long.MAX_VALUE)
        : given.requiredUpTo("version", store::peekHead);
  }

  /** Always writes, since the clock may have been wrong when the pin was last written. */
  private synchronized Instant extend(long version, Duration asked) {
    long now = System.nanoTime();
    leases.values().removeIf(lease -> lease.endNanos() - now < 0);
    Lease held = leases.get(version);
    Duration length =
        Duration.ofNanos(Math.max(asked.toNanos(), held == null ? 0 : held.endNanos() - now));
    Instant until = Instant.now().plus(length);
    if (held != null) {
      held.pin().renew(length);
    }
    Pin pin = held == null ? store.kept().pin(version, length) : held.pin();
    leases.put(version, new Lease(pin, now + length.toNanos()));
    return until;
  }

  private void schema(Context request) throws IOException {
    long version =
        new RequestParameters(request)
            .number("version")
            .orElseGet(() -> service.status().version());
    Responses.json(request, service.schema(request.pathParam("table"), version));
  }
}
