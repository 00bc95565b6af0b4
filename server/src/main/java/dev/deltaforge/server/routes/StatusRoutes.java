package dev.deltaforge.server.routes;

import static dev.deltaforge.protocol.json.Json.WIRE;
import static dev.deltaforge.server.http.AccessRole.ANYONE;
import static dev.deltaforge.server.http.AccessRole.READ;
import static io.javalin.http.HandlerType.GET;

import dev.deltaforge.client.Status;
import dev.deltaforge.engine.input.SampleReport;
import dev.deltaforge.engine.run.NoiseReport;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.lifecycle.deploy.DeploymentReport;
import dev.deltaforge.protocol.RunStatus;
import dev.deltaforge.server.election.Activity;
import dev.deltaforge.server.election.Candidate;
import dev.deltaforge.server.election.Election;
import dev.deltaforge.server.http.AccessRole;
import dev.deltaforge.server.http.DeferredBody;
import dev.deltaforge.server.http.ProcessHeader;
import dev.deltaforge.server.http.RequestLimiter;
import dev.deltaforge.server.http.RequestParameters;
import dev.deltaforge.server.http.Route;
import dev.deltaforge.server.metrics.ConsumerGauges;
import dev.deltaforge.server.metrics.Metrics;
import dev.deltaforge.server.metrics.ProgressGauges;
import dev.deltaforge.server.schedule.Schedule;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.model.Table;
import dev.deltaforge.store.model.Version;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.eclipse.jetty.util.Attributes;

/** How the store and its servers stand, for scripts, for the console and for Prometheus. */
public final class StatusRoutes {
  /** Shorter than the idle time that proxies commonly allow. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(10);

  private static final Duration WAIT_WITHOUT_TURN = Duration.ofSeconds(1);
  private static final String HAS_WAITED = "deltaforge.has-waited";

  private record Health(String status, boolean leader) {}

  private record Overview(
      Instant now,
      String role,
      Schedule every,
      long freshnessTargetS,
      Double lastFreshnessS,
      Instant pendingSince,
      RunStatus running,
      RunStatus building,
      List<RunStatus> verifying,
      List<Candidate> servers) {}

  private final ProcessHeader process = new ProcessHeader();
  private final HeadReader head;
  private final Election election;
  private final Schedule schedule;
  private final Metrics metrics;
  private final ConsumerGauges consumerGauges;
  private final Consumer<Map<String, ? extends Number>> tableRows;
  private final Consumer<Map<String, ? extends Number>> batchAges;

  /** What the gauges show: the position as the last scrape found it, or null if it could not. */
  private volatile HeadReader.Position scraped;

  public StatusRoutes(
      HeadReader head, Election election, Schedule schedule, Metrics metrics, Storage storage) {
    this.head = head;
    this.election = election;
    this.schedule = schedule;
    this.metrics = metrics;
    consumerGauges = new ConsumerGauges(metrics);
    gauge("version", "The latest version", position -> position.version().number());
    gauge("accepted.batches", "Batches accepted so far", HeadReader.Position::accepted);
    gauge("pending.batches", "Batches not yet published", StatusRoutes::pending);
    gauge("pending.age.seconds", "How long the oldest of them has waited", StatusRoutes::waited);
    gauge(
        "quarantined.records",
        "Input records that the latest version has in quarantine",
        position -> position.version().report().path("quarantined_records").asLong());
    gauge(
        "deployment.building",
        "Whether a new job waits to go live",
        is(DeploymentReport.Phase::waits));
    gauge(
        "deployment.failed",
        "Whether the newest deployment failed",
        is(DeploymentReport.Phase.FAILED::equals));
    gauge(
        "holds",
        "Results that failed a check and wait for an operator",
        position -> position.holds().stream().filter(hold -> !hold.approved()).count());
    tableRows = metrics.gauges("table.rows", "Rows in the latest version", "table");
    batchAges =
        metrics.gauges("last.batch.age.seconds", "Since the input's last batch arrived", "input");
    metrics.gauge("storage.up", "Whether the head is confirmed", () -> scraped == null ? 0 : 1);
    gauge(
        "storage.lost.blocks",
        "Blocks of which HDFS has no replica",
        position -> storage.lostBlocks().stream().asDoubleStream().findAny().orElse(Double.NaN));
    metrics.gauge("leader", "Whether this server leads", () -> election.leads() ? 1 : 0);
    metrics.gauge("failed.runs.in.a.row", "0 after a success", this::failuresInARow);
    ProgressGauges.register(
        metrics, "run", () -> Optional.ofNullable(election.activity().running()));
    ProgressGauges.register(
        metrics, "build", () -> Optional.ofNullable(election.activity().building()));
    ProgressGauges.register(
        metrics, "verify", () -> election.activity().verifying().stream().findFirst());
  }

  public List<Route> routes(RequestLimiters limiters) {
    for (var limiter : limiters.all()) {
      metrics.gauge(
          "http.in.flight", "Requests working or waiting", limiter::load, "kind", limiter.kind());
    }
    return List.of(
        new Route(GET, "/healthz", ANYONE, limiters.checks(), this::health),
        new StoreCheckRoute(head, this::health).route(),
        new Route(GET, "/metrics", READ, limiters.reads(), this::scrape),
        new Route(
            GET,
            "/v1/status",
            READ,
            limiters.waits(),
            it -> status(it, limiters.polls()),
            Optional.of(
                (path, query, notes, thread) -> waitWithoutTurn(query, notes, limiters.polls()))),
        new Route(GET, "/v1/activity", READ, limiters.waits(), this::activity));
  }

  private void health(Context request) {
    process.addTo(request);
    DeferredBody.send(request, ContentType.JSON, WIRE.write(new Health("ok", election.leads())));
  }

  /**
   * Followers of a quiet table never give up their turns, so a refusal would be repeated until its
   * client gave up. It gets a short wait instead, which holds no thread, and then the status.
   */
  private CompletableFuture<Optional<byte[]>> waitWithoutTurn(
      RequestParameters query, Attributes notes, RequestLimiter polls) {
    OptionalLong after = query.number("after");
    if (after.isEmpty()
        || polls.load() < polls.capacity()
        || head.hasSeenAfter(after.getAsLong())) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    notes.setAttribute(HAS_WAITED, true);
    return new CompletableFuture<Optional<byte[]>>()
        .completeOnTimeout(Optional.empty(), WAIT_WITHOUT_TURN.toMillis(), TimeUnit.MILLISECONDS);
  }

  private void status(Context request, RequestLimiter polls)
      throws IOException, InterruptedException {
    OptionalLong after = new RequestParameters(request).number("after");
    if (after.isPresent() && request.attribute(HAS_WAITED) == null) {
      head.pollAfter(after.getAsLong(), LONGEST_WAIT, polls);
    }
    HeadReader.Position position = head.position();
    Version version = position.version();
    Activity activity = election.activity();
    Responses.report(
        request,
        new Status(
            version.number(),
            version.id(),
            version.inputVersion(),
            position.accepted(),
            Optional.ofNullable(activity.lastFailure()).map(WIRE::tree).orElse(null),
            Optional.ofNullable(position.deployment()).map(WIRE::tree).orElse(null),
            version.report().get(SampleReport.FIELD),
            version.report().get(NoiseReport.FIELD),
            position.connectors(),
            position.consumers(),
            position.holds()));
  }

  private void activity(Context request) throws IOException, InterruptedException {
    Instant pendingSince = head.position().pendingSince();
    Activity activity = election.activity();
    Responses.json(
        request,
        new Overview(
            Instant.now(),
            AccessRole.heldBy(request).name().toLowerCase(Locale.ROOT),
            schedule,
            schedule.freshnessTarget().toSeconds(),
            activity.lastFreshnessS(),
            pendingSince,
            activity.running(),
            activity.building(),
            activity.verifying(),
            election.members()));
  }

  private void scrape(Context request) throws IOException, InterruptedException {
    try {
      HeadReader.Position position = head.position();
      scraped = position;
      consumerGauges.show(position.consumers(), position.connectors());
      tableRows.accept(
          position.version().tables().stream()
              .collect(Collectors.toMap(Table::name, it -> it.digest().rows())));
      batchAges.accept(
          head.arrivals().entrySet().stream()
              .collect(Collectors.toMap(Map.Entry::getKey, it -> secondsSince(it.getValue()))));
    } catch (DeltaForgeException unconfirmed) {
      scraped = null;
    }
    Responses.metrics(request, metrics);
  }

  private void gauge(String name, String description, ToDoubleFunction<HeadReader.Position> value) {
    metrics.gauge(
        name,
        description,
        () -> {
          HeadReader.Position position = scraped;
          return position == null ? Double.NaN : value.applyAsDouble(position);
        });
  }

  private int failuresInARow() {
    Activity.Failure failure = election.activity().lastFailure();
    return failure == null ? 0 : failure.attempts();
  }

  private static ToDoubleFunction<HeadReader.Position> is(Predicate<DeploymentReport.Phase> phase) {
    return position ->
        position.deployment() != null && phase.test(position.deployment().state()) ? 1 : 0;
  }

  private static double pending(HeadReader.Position position) {
    return position.accepted() - position.version().inputVersion();
  }

  private static double waited(HeadReader.Position position) {
    Instant since = position.pendingSince();
    return since == null ? 0 : secondsSince(since);
  }

  private static double secondsSince(Instant since) {
    return Duration.between(since, Instant.now()).toMillis() / 1e3;
  }
}
