package dev.deltaforge.client;

import static dev.deltaforge.protocol.json.Json.WIRE;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.Usage;
import dev.deltaforge.protocol.BatchFiles;
import dev.deltaforge.protocol.BatchList;
import dev.deltaforge.protocol.BatchSummary;
import dev.deltaforge.protocol.CleanUp;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.ConnectorStatus;
import dev.deltaforge.protocol.ConsumerLimit;
import dev.deltaforge.protocol.ConsumerStatus;
import dev.deltaforge.protocol.Explanation;
import dev.deltaforge.protocol.Export;
import dev.deltaforge.protocol.Format;
import dev.deltaforge.protocol.Headers;
import dev.deltaforge.protocol.Hold;
import dev.deltaforge.protocol.JointBatch;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Progress;
import dev.deltaforge.protocol.QuarantineList;
import dev.deltaforge.protocol.QuarantineRequest;
import dev.deltaforge.protocol.Resume;
import dev.deltaforge.protocol.RolledBack;
import dev.deltaforge.protocol.RowLog;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.Submitted;
import dev.deltaforge.protocol.Submitted.Refetch;
import dev.deltaforge.protocol.SyncRequest;
import dev.deltaforge.protocol.TableLogs;
import dev.deltaforge.protocol.TableSchema;
import dev.deltaforge.protocol.Verification;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * Talks to the servers of one store. Thread-safe. Failures are {@link DeltaForgeException}s with
 * the server's code and message.
 *
 * <pre>{@code
 * Client client = Client.connect("http://a:8080,http://b:8080");
 * client.submit(NewBatch.of("crawl"), List.of(Path.of("pages.jsonl")));
 * client.run("auto");
 * client.forEachRow(Query.of("domains", "example.com"), System.out::println);
 * }</pre>
 */
public final class Client implements Service {
  private final Failover servers;
  private final AtomicLong highestSeen = new AtomicLong();

  /**
   * Makes a client that fails over among {@code urls}. Nothing is sent until it is asked.
   *
   * @param token null where the servers need none
   * @param retryTimeout how long to keep trying once every server has failed
   */
  public Client(List<URI> urls, String token, Duration retryTimeout) {
    HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    Function<URI, Endpoint> endpointAt = url -> new Endpoint(http, url, token);
    List<Endpoint> endpoints = urls.stream().map(endpointAt).toList();
    servers =
        new Failover(
            endpoints, retryTimeout, Optional.of(new IngestProcesses(endpoints, endpointAt)));
  }

  /** Takes URLs joined by commas, and the token in {@code DELTAFORGE_TOKEN}. */
  public static Client connect(String urls) {
    // Setting DELTAFORGE_TOKEN: the token that a command or a client sends.
    return new Client(urlsIn(urls), System.getenv("DELTAFORGE_TOKEN"), Duration.ofMinutes(2));
  }

  /** Returns the servers' URLs that are joined by commas, or throws {@code BAD_USAGE}. */
  public static List<URI> urlsIn(String urls) {
    return Arrays.stream(urls.split(",", -1)).map(Endpoint::parseUrl).toList();
  }

  /**
   * Returns the URLs of the live ingest processes. This client sends large uploads there itself.
   */
  public List<String> ingestUrls() {
    return IngestProcesses.listedBy(servers).urls();
  }

  /** Submits JSON Lines as one batch. */
  public Submitted submit(NewBatch batch, byte[] lines) {
    return servers.ask(
        Uploads.request("PUT", batch).uploading(BodyPublishers.ofByteArray(lines)),
        Submitted.class);
  }

  /**
   * Submits files, in this order, as one batch. They are sent in parallel. A file of a {@linkplain
   * TableLogs table with a log} is refused, unless a {@link Submission} says to ignore that log.
   */
  public Submitted submit(NewBatch batch, List<Path> files) {
    TableLogs.checkNoneAbove(files);
    return new Uploads(servers).submit(batch, files);
  }

  /**
   * Uploads local paths. URLs must be in the store's inbox, and are {@link #takeOver taken over}.
   */
  @Override
  public Submitted submit(JointBatch batch) {
    if (batch.locations().stream().anyMatch(BatchFiles::isUrl)) {
      List<String> from =
          batch.shares().stream()
              .flatMap(it -> it.locations().stream().map(url -> it.input() + "=" + url))
              .toList();
      return servers.ask(
          Uploads.request(batch, "/takeover")
              .withEach("from", from)
              .with("call", UUID.randomUUID())
              .with("ignore_table_log", batch.ignoresTableLog() ? true : null),
          Submitted.class);
    }
    Map<String, List<Path>> files = new TreeMap<>();
    batch
        .shares()
        .forEach(
            it ->
                files.put(
                    it.input(), BatchFiles.of(it.locations().stream().map(Path::of).toList())));
    if (!batch.ignoresTableLog()) {
      files.values().forEach(TableLogs::checkNoneAbove);
    }
    return new Uploads(servers).submit(batch, files);
  }

  /** Has the cluster take files or folders of the store's inbox, by their URLs, as one batch. */
  public Submitted takeOver(NewBatch batch, List<String> locations) {
    return servers.ask(takeoverOf(batch, locations), Submitted.class);
  }

  private static Request takeoverOf(NewBatch batch, List<String> locations) {
    return Uploads.request("POST", batch, "/takeover")
        .withEach("from", locations)
        .with("call", UUID.randomUUID());
  }

  /** Uploads one file of a future batch. Returns a receipt that any machine can {@link #accept}. */
  public String stage(String input, Path file) {
    return new Uploads(servers).stage(input, null, file);
  }

  /** As the other {@code stage}. With its batch named, a repeat is known after any deployment. */
  public String stage(NewBatch batch, Path file) {
    return new Uploads(servers).stage(batch.input(), batch.id(), file);
  }

  /** Accepts staged files, in this order, as one batch: all of them or none. */
  public Submitted accept(NewBatch batch, List<String> receipts) {
    return new Uploads(servers).accept(Uploads.request("POST", batch), receipts);
  }

  /**
   * Accepts files that were staged for any inputs as one batch. {@code batch} has no locations, and
   * need name only the inputs whose files are not plain changes.
   */
  public Submitted accept(JointBatch batch, List<String> receipts) {
    if (!batch.locations().isEmpty()) {
      throw new IllegalArgumentException("A batch of staged files cannot have locations too.");
    }
    return new Uploads(servers).accept(Uploads.request(batch, ""), receipts);
  }

  @Override
  public Submitted quarantine(QuarantineRequest records) {
    return servers.ask(
        batchOf("quarantines", records).with("reason", records.reason()), Submitted.class);
  }

  @Override
  public Submitted release(QuarantineRequest records) {
    return servers.ask(batchOf("releases", records), Submitted.class);
  }

  @Override
  public Submitted releaseAll(QuarantineRequest records) {
    return servers.ask(batchOf("releases", records).with("all", true), Submitted.class);
  }

  @Override
  public QuarantineList quarantined(Optional<String> input, int limit) {
    var request = new Request("GET", "/v1/quarantined").with("input", input.orElse(null));
    return seen(
        servers.ask(request.with("limit", limit), QuarantineList.class), QuarantineList::version);
  }

  @Override
  public byte[] quarantinedRecord(Optional<String> input, List<String> key) {
    var request = new Request("GET", "/v1/inputs/%s/quarantined", orOnly(input));
    return WIRE.write(servers.ask(request.withEach("key", key), JsonNode.class));
  }

  @Override
  public RunReport run(Mode mode, Progress progress) {
    return ProgressPoller.during(
        () -> WIRE.read(run(mode.toString()), RunReport.class),
        () -> Optional.ofNullable(activeWork().running()),
        progress);
  }

  /**
   * Publishes all that was accepted so far, and returns the run's report.
   *
   * @param mode {@code auto}, {@code incremental} or {@code full}
   */
  public JsonNode run(String mode) {
    Request request = new Request("POST", "/v1/runs").with("mode", mode);
    return seen(servers.askFor("version", request), report -> report.get("version").asLong());
  }

  @Override
  public Status status() {
    return seen(servers.ask(new Request("GET", "/v1/status"), Status.class), Status::version);
  }

  @Override
  public ActiveWork activeWork() {
    return WIRE.read(activity(), ActiveWork.class);
  }

  /** Describes the work {@linkplain #activeWork under way}, the schedule and the servers. */
  public JsonNode activity() {
    // The version of a run or a build is still to come.
    return seen(
        servers.askFor("servers", new Request("GET", "/v1/activity")),
        it -> highestOf(it.path("verifying").findValues("version"), JsonNode::asLong));
  }

  /** Waits, for as long as it takes, until there is a version newer than {@code version}. */
  public Status awaitAfter(long version) {
    while (true) {
      Status status = statusAfter(version);
      if (status.version() > version) {
        return status;
      }
    }
  }

  @Override
  public JsonNode version(long number) {
    return seen(
        servers.askFor("tables", new Request("GET", "/v1/versions/%s", number)), it -> number);
  }

  @Override
  public JsonNode history(int limit) {
    return seen(
        servers.askFor("versions", new Request("GET", "/v1/versions").with("limit", limit)),
        it -> it.at("/versions/0/version").asLong());
  }

  @Override
  public BatchList batches(long before, int limit) {
    return seen(
        servers.ask(
            new Request("GET", "/v1/batches").with("before", before).with("limit", limit),
            BatchList.class),
        list -> highestOf(list.batches(), BatchSummary::version));
  }

  @Override
  public Refetch refetch(String batchId, int page) {
    return servers.ask(
        new Request("GET", "/v1/batches/%s/refetch", batchId).with("page", page), Refetch.class);
  }

  @Override
  public RolledBack rollBack(String id, long toVersion, boolean confirmed) {
    var request = new Request("PUT", "/v1/rollbacks/%s", id);
    return servers.ask(request.with("to", toVersion).with("confirm", confirmed), RolledBack.class);
  }

  @Override
  public Hold approve(String hold) {
    return servers.ask(new Request("PUT", "/v1/approvals/%s", hold), Hold.class);
  }

  /** Lists the job's inputs under {@code inputs}, with how many records a version keeps of each. */
  public JsonNode keptInputs(long version) {
    return seen(
        servers.askFor("inputs", new Request("GET", "/v1/versions/%s/inputs", version)),
        it -> version);
  }

  /** Returns the names of the job's inputs. */
  public List<String> inputs() {
    return servers.askFor("inputs", new Request("GET", "/v1/inputs")).findValuesAsText("name");
  }

  @Override
  public Explanation explain() {
    return seen(
        servers.ask(new Request("GET", "/v1/explanation"), Explanation.class),
        Explanation::version);
  }

  @Override
  public Verification verify(long version, Progress progress) {
    var request = new Request("POST", "/v1/versions/%s/verifications", version);
    return seen(
        ProgressPoller.during(
            () -> servers.ask(request, Verification.class),
            () -> activeWork().verificationOf(version),
            progress),
        Verification::version);
  }

  @Override
  public List<String> cancel() {
    record Cancelled(List<String> cancelled) {}
    JsonNode begun = servers.askFor("last_begun", new Request("GET", "/v1/cancellations"));
    Request request =
        new Request("POST", "/v1/cancellations")
            .withHeader(Headers.UP_TO, begun.get("last_begun").asLong());
    return servers.ask(request, Cancelled.class).cancelled();
  }

  @Override
  public JsonNode deployments() {
    return servers.askFor("deployments", new Request("GET", "/v1/deployments"));
  }

  @Override
  public boolean cancelDeployment() {
    long newest = deployments().at("/deployments/0/number").asLong();
    Request request =
        new Request("POST", "/v1/deployments/cancellations").withHeader(Headers.UP_TO, newest);
    return servers.askFor("cancelled", request).path("cancelled").asBoolean();
  }

  @Override
  public void pin(long version, Duration lease) {
    pin(servers, version, lease);
  }

  /**
   * Pins a version if some server can do so at once. None can if the store is full or read-only. A
   * read can do without: should its version expire, it fails with {@code EXPIRED}.
   */
  public void pinIfPossible(long version, Duration lease) {
    try {
      pin(servers.withoutRetries(), version, lease);
    } catch (DeltaForgeException e) {
      // The read itself meets any failure that matters.
    }
  }

  private static void pin(Failover servers, long version, Duration lease) {
    servers.askFor(
        "until",
        new Request("POST", "/v1/versions/%s/pins", version).with("seconds", lease.toSeconds()));
  }

  @Override
  public CleanUp clean(OptionalInt keepVersions, Optional<Duration> age) {
    var request =
        new Request("POST", "/v1/cleanups")
            .withHeader(Headers.UP_TO, history(1).at("/versions/0/version").asLong())
            .with("keep", keepVersions.isPresent() ? keepVersions.getAsInt() : null);
    return servers.ask(
        request.with("keep_seconds", age.map(Duration::toSeconds).orElse(null)), CleanUp.class);
  }

  @Override
  public Page rows(Query query) {
    return seen(servers.ask(requestOf(query), Page.class), Page::version);
  }

  /**
   * As {@link #rows}, but faster, since any version from {@code version} on will do that was the
   * latest within the last five seconds. It is never older than one that this client has been told
   * of. The query must name no version.
   */
  public Page rowsAtLeast(long version, Query query) {
    long least = Math.max(version, highestSeen.get());
    return seen(servers.ask(requestOf(query).with("at_least", least), Page.class), Page::version);
  }

  private static Request requestOf(Query query) {
    return new Request("GET", "/v1/tables/%s/rows", query.table())
        .withEach("key", query.key())
        .with("version", query.version())
        .with("limit", query.limit())
        .with("after", query.after());
  }

  private static <T> long highestOf(List<T> items, Function<T, Long> version) {
    return items.stream().map(version).filter(Objects::nonNull).reduce(0L, Math::max);
  }

  private <T> T seen(T answer, ToLongFunction<T> version) {
    highestSeen.accumulateAndGet(version.applyAsLong(answer), Math::max);
    return answer;
  }

  @Override
  public Page inputRecord(Query query) {
    var request = new Request("GET", "/v1/inputs/%s/records", query.table());
    return seen(
        servers.ask(
            request.withEach("key", query.key()).with("version", query.version()), Page.class),
        Page::version);
  }

  /** Reads every page, all of one version. */
  public void forEachRow(Query query, Consumer<JsonNode> action) {
    Page page = rows(query);
    page.rows().forEach(action);
    while (page.next() != null) {
      page = rows(query.following(page));
      page.rows().forEach(action);
    }
  }

  /**
   * Returns the rows that went and came, as JSON Lines. They are first fetched whole, to a
   * temporary file, so a server that fails half-way can neither cut them short nor repeat any.
   *
   * @param fromId the id of version {@code from}, as the caller read it; may be null for version 0
   */
  public InputStream changes(String table, long from, String fromId, long to) throws IOException {
    return seen(new ChangeFeed(servers, table).between(from, fromId, to).lines(), it -> to);
  }

  @Override
  public String changes(
      String table, List<String> key, long from, String fromId, long to, OutputStream out)
      throws IOException {
    return seen(new ChangeFeed(servers, table).under(key, from, fromId, to).copyTo(out), it -> to);
  }

  @Override
  public String upserts(
      String table, List<String> fields, long from, String fromId, long to, OutputStream out)
      throws IOException {
    return seen(
        new ChangeFeed(servers, table).upserts(fields, from, fromId, to).copyTo(out), it -> to);
  }

  @Override
  public void candidateChanges(String table, List<String> key, OutputStream out)
      throws IOException {
    new ChangeFeed(servers, table).toCandidate(key).copyTo(out);
  }

  @Override
  public RowLog log(String table, List<String> key, long before, int limit) {
    var request = new Request("GET", "/v1/tables/%s/log", table).withEach("key", key);
    return servers.ask(request.with("before", before).with("limit", limit), RowLog.class);
  }

  @Override
  public TableSchema schema(String table, long version) {
    return seen(
        servers.ask(
            new Request("GET", "/v1/tables/%s/schema", table).with("version", version),
            TableSchema.class),
        TableSchema::version);
  }

  /** As the other {@code follow}, without an id, and so only from version 0. */
  public void follow(String table, long from, Follower follower) {
    follow(table, from, null, follower);
  }

  /**
   * Passes on a table's changes since a version that the follower has {@linkplain
   * Follower#reached(long, String) reached}, until the follower says stop. Fails as {@code EXPIRED}
   * if the store does not have that version, and then the follower must start again from 0.
   */
  public void follow(String table, long from, String fromId, Follower follower) {
    ChangeFeed feed = new ChangeFeed(servers, table);
    long version = from;
    String id = fromId;
    while (true) {
      Status newest = statusAfter(version);
      // The newest version of another history may have any number. The server then refuses the
      // step.
      if (newest.version() != version
          || (version != 0 && !Objects.equals(newest.versionId(), id))) {
        id = feed.deliver(version, id, newest.version(), follower);
        version = newest.version();
        if (!follower.reached(version, id)) {
          return;
        }
      }
    }
  }

  /**
   * Saves one of {@code splits} disjoint parts of a table, in format jsonl or parquet.
   *
   * @return the version's id
   */
  public String downloadSplit(
      String table, long version, String format, int split, int splits, Path file) {
    var request = new Request("GET", "/v1/tables/%s/splits/%s", table, split).with("of", splits);
    return seen(
        servers.download(request.with("version", version).with("format", format), file, split),
        id -> version);
  }

  /** As the other {@code downloadInputSplit}, for an input that has no quarantined records. */
  public String downloadInputSplit(String input, long version, int split, int splits, Path file) {
    return downloadInputSplit(input, version, split, splits, file, /* confirmed= */ false);
  }

  /**
   * Saves one of {@code splits} disjoint parts of an input, as lines that a batch may hold.
   *
   * @param confirmed whether the splits may leave out quarantined records
   * @return the version's id
   */
  public String downloadInputSplit(
      String input, long version, int split, int splits, Path file, boolean confirmed) {
    var request = new Request("GET", "/v1/inputs/%s/splits/%s", input, split).with("of", splits);
    return seen(
        servers.download(request.with("version", version).with("confirm", confirmed), file, split),
        id -> version);
  }

  /** Has the cluster write the inputs, to a folder that the servers allow. */
  @Override
  public Export exportInputs(long version, List<String> inputs, String out) {
    var request = new Request("POST", "/v1/versions/%s/exports", version);
    return seen(
        servers.ask(request.withEach("input", inputs).with("out", out), Export.class),
        Export::version);
  }

  /** Has the cluster write the tables, to a folder that the servers allow. */
  @Override
  public Export export(long version, List<String> tables, Format format, String out) {
    var request = new Request("POST", "/v1/versions/%s/exports", version).withEach("table", tables);
    return seen(
        servers.ask(request.with("format", format).with("out", out), Export.class),
        Export::version);
  }

  @Override
  public ConnectorStatus addConnector(ConnectorSpec spec, ConsumerLimit limit) {
    byte[] definition =
        WIRE.write(
            Map.of(
                "url",
                spec.url(),
                "tables",
                spec.tables(),
                "fields",
                spec.fields(),
                "options",
                spec.options()));
    var request = atRevision(new Request("PUT", "/v1/%ss/%s", spec.kind(), spec.name()));
    return seen(
        servers.ask(
            limited(request, limit).sending(BodyPublishers.ofByteArray(definition)),
            ConnectorStatus.class),
        Client::versionIn);
  }

  @Override
  public List<ConnectorStatus> connectors(ConnectorSpec.Kind kind) {
    JsonNode answer = servers.askFor(kind + "s", new Request("GET", "/v1/%ss", kind));
    return seen(
        List.of(WIRE.read(answer.get(kind + "s"), ConnectorStatus[].class)),
        all -> highestOf(all, Client::versionIn));
  }

  private static long versionIn(ConnectorStatus status) {
    return status.position() == null ? 0 : status.position().version();
  }

  @Override
  public boolean removeConnector(ConnectorSpec.Kind kind, String name) {
    return remove(new Request("DELETE", "/v1/%ss/%s", kind, name));
  }

  @Override
  public ConnectorStatus syncConnector(ConnectorSpec.Kind kind, String name, SyncRequest sync) {
    Resume choice = sync.choice();
    var request =
        new Request("POST", "/v1/%ss/%s/syncs", kind, name)
            .withEach("confirm", sync.confirmed().stream().map(SyncRequest.Consent::word).toList())
            .withEach("corrected", sync.corrected());
    return seen(
        choice == Resume.NONE
            ? askAtRevisionIfNeeded(request, ConnectorStatus.class)
            : servers.ask(atRevision(request.with(choice.flag(), true)), ConnectorStatus.class),
        Client::versionIn);
  }

  @Override
  public List<ConsumerStatus> consumers() {
    JsonNode answer = servers.askFor("consumers", new Request("GET", "/v1/consumers"));
    return seen(
        List.of(WIRE.read(answer.get("consumers"), ConsumerStatus[].class)),
        all -> highestOf(all, ConsumerStatus::version));
  }

  @Override
  public ConsumerStatus saveConsumer(
      String name, long version, String versionId, ConsumerLimit limit) {
    var request = new Request("PUT", "/v1/consumers/%s", name).with("version", version);
    limited(request.with("version_id", versionId), limit);
    return askAtRevisionIfNeeded(request, ConsumerStatus.class);
  }

  @Override
  public boolean removeConsumer(String name) {
    return remove(new Request("DELETE", "/v1/consumers/%s", name));
  }

  /** Does nothing: a client need not be closed. */
  @Override
  public void close() {}

  /** Waits a few seconds at most for a newer version. */
  private Status statusAfter(long version) {
    var request = new Request("GET", "/v1/status").with("after", version);
    return seen(servers.ask(request, Status.class), Status::version);
  }

  private Request batchOf(String kind, QuarantineRequest records) {
    return new Request("PUT", "/v1/inputs/%s/%s/%s", orOnly(records.input()), kind, records.id())
        .withEach("key", records.keys())
        .with("fingerprint", records.fingerprint().orElse(null));
  }

  private String orOnly(Optional<String> input) {
    List<String> inputs = input.map(List::of).orElseGet(this::inputs);
    Usage.require(
        inputs.size() == 1,
        "The job has several inputs. Name one with --input: " + String.join(", ", inputs) + ".");
    return inputs.get(0);
  }

  private boolean remove(Request request) {
    return servers.askFor("removed", atRevision(request)).get("removed").asBoolean();
  }

  /** Names the present state of the consumers and connectors, so that no late copy can act. */
  private Request atRevision(Request request) {
    JsonNode listed = servers.askFor("revision", new Request("GET", "/v1/consumers"));
    return request.withHeader(Headers.UP_TO, listed.get("revision").asLong());
  }

  private <T> T askAtRevisionIfNeeded(Request request, Class<T> answer) {
    try {
      return servers.ask(request, answer);
    } catch (DeltaForgeException e) {
      if (e.code() != ErrorCode.OUTDATED) {
        throw e;
      }
      return servers.ask(atRevision(request), answer);
    }
  }

  private static Request limited(Request request, ConsumerLimit limit) {
    return limit == null
        ? request
        : request.with("keep", limit.versions()).with("keep_seconds", limit.seconds());
  }
}
