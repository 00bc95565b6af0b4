package dev.deltaforge.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.model.BatchList;
import dev.deltaforge.store.model.RolledBack;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Talks to the servers of one store. Thread-safe. Failures are {@link DeltaForgeException}s with
 * the server's code and message.
 *
 * <pre>{@code
 * Client client = Client.connect("http://a:8080,http://b:8080");
 * Accepted accepted = client.submit(NewBatch.of("crawl"), List.of(Path.of("pages.jsonl")));
 * client.run("auto");
 * client.forEachRow(Query.of("domains", "example.com"), System.out::println);
 * }</pre>
 */
public final class Client {
  private final Failover servers;

  /**
   * Makes a client that fails over among {@code urls}. Nothing is sent until it is asked.
   *
   * @param token null where the servers need none
   * @param patience how long to keep trying once every server has failed
   */
  public Client(List<URI> urls, String token, Duration patience) {
    HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    servers =
        new Failover(urls.stream().map(url -> new Endpoint(http, url, token)).toList(), patience);
  }

  /** Takes URLs joined by commas, and the token in {@code DELTAFORGE_TOKEN}. */
  public static Client connect(String urls) {
    return new Client(
        Arrays.stream(urls.split(",", -1)).map(Endpoint::parseUrl).toList(),
        System.getenv("DELTAFORGE_TOKEN"),
        Duration.ofMinutes(2));
  }

  /** Submits JSON Lines as one batch. */
  public Accepted submit(NewBatch batch, byte[] lines) {
    return servers.ask(
        Uploads.request("PUT", batch).sending(BodyPublishers.ofByteArray(lines)), Accepted.class);
  }

  /** Submits files, in this order, as one batch. They go to all the servers in parallel. */
  public Accepted submit(NewBatch batch, List<Path> files) {
    return new Uploads(servers).submit(batch, files);
  }

  /** Has the cluster take files or folders of the store's inbox, by their URLs, as one batch. */
  public Accepted takeOver(NewBatch batch, List<String> locations) {
    Request request = Uploads.request("POST", batch, "/takeover");
    locations.forEach(location -> request.with("from", location));
    return servers.ask(request, Accepted.class);
  }

  /** Uploads one file of a future batch. Returns a receipt that any machine can {@link #accept}. */
  public String stage(String input, Path file) {
    return new Uploads(servers).stage(input, null, file, 0);
  }

  /** Accepts staged files, in this order, as one batch: all of them or none. */
  public Accepted accept(NewBatch batch, List<String> receipts) {
    return new Uploads(servers).accept(batch, receipts);
  }

  /** Accepts a batch that sets records aside as if they were deleted, but keeps their bodies. */
  public Accepted quarantine(RecordSelection records, String reason) {
    return servers.ask(records.request("quarantines").with("reason", reason), Accepted.class);
  }

  /** Accepts a batch that brings back quarantined records. It never replaces a newer record. */
  public Accepted release(RecordSelection records) {
    return servers.ask(records.request("releases"), Accepted.class);
  }

  /** Releases, in the batch {@code id}, all of an input that is set aside, or about to be. */
  public Accepted releaseAll(String input, String id) {
    var none = new RecordSelection(input, id, List.of(), null);
    return servers.ask(none.request("releases").with("all", true), Accepted.class);
  }

  /** Lists quarantined records under {@code records}: of one input, or of all if it is null. */
  public JsonNode quarantined(String input, int limit) {
    return servers.ask(
        new Request("GET", "/v1/quarantined").with("input", input).with("limit", limit),
        JsonNode.class);
  }

  /** Returns the quarantined record that has this key. */
  public JsonNode quarantinedRecord(String input, List<String> key) {
    var request = new Request("GET", "/v1/inputs/%s/quarantined", input);
    key.forEach(field -> request.with("key", field));
    return servers.ask(request, JsonNode.class);
  }

  /**
   * Publishes all that was accepted so far, and returns the run's report.
   *
   * @param mode {@code auto}, {@code incremental} or {@code full}
   */
  public JsonNode run(String mode) {
    return servers.ask(new Request("POST", "/v1/runs").with("mode", mode), JsonNode.class);
  }

  /** Returns the newest version, how many batches are accepted, and any failure of the last run. */
  public Status status() {
    return servers.ask(new Request("GET", "/v1/status"), Status.class);
  }

  /** Returns the run under way as {@code running}, and the verifications as {@code verifying}. */
  public JsonNode activity() {
    return servers.ask(new Request("GET", "/v1/activity"), JsonNode.class);
  }

  /** Waits, for as long as it takes, until there is a version newer than {@code version}. */
  public Status awaitAfter(long version) {
    while (true) {
      Status status =
          servers.ask(new Request("GET", "/v1/status").with("after", version), Status.class);
      if (status.version() > version) {
        return status;
      }
    }
  }

  /** Describes a version: its batches, its tables with their rows and digests, and its run. */
  public JsonNode version(long number) {
    return servers.ask(new Request("GET", "/v1/versions/%s", number), JsonNode.class);
  }

  /** Describes the newest versions, newest first, under {@code versions}. */
  public JsonNode history(int limit) {
    return servers.ask(new Request("GET", "/v1/versions").with("limit", limit), JsonNode.class);
  }

  /** Describes at most {@code limit} batches numbered below {@code before}, newest first. */
  public BatchList batches(long before, int limit) {
    return servers.ask(
        new Request("GET", "/v1/batches").with("before", before).with("limit", limit),
        BatchList.class);
  }

  /**
   * Accepts a batch that makes all inputs what they were in a kept version. The next run publishes
   * it. However often it is sent under one id, it is accepted at most once.
   *
   * @param confirmed whether it may undo pending batches, which no version holds
   */
  public RolledBack rollBack(String id, long toVersion, boolean confirmed) {
    var request = new Request("PUT", "/v1/rollbacks/%s", id);
    return servers.ask(request.with("to", toVersion).with("confirm", confirmed), RolledBack.class);
  }

  /** Lists the job's inputs under {@code inputs}, with how many records a version keeps of each. */
  public JsonNode keptInputs(long version) {
    return servers.ask(new Request("GET", "/v1/versions/%s/inputs", version), JsonNode.class);
  }

  /** Returns the names of the job's inputs. */
  public List<String> inputs() {
    return servers.ask(new Request("GET", "/v1/inputs"), JsonNode.class).findValuesAsText("name");
  }

  /** Describes the job's steps, its hot keys, and what the next run would do. */
  public JsonNode explain() {
    return servers.ask(new Request("GET", "/v1/explanation"), JsonNode.class);
  }

  /** Has the servers recompute a version from its input, and compare. */
  public JsonNode verify(long version) {
    return servers.ask(
        new Request("POST", "/v1/versions/%s/verifications", version), JsonNode.class);
  }

  /** Stops the run and the verifications under way. Returns "run" or "verify" for each. */
  public List<String> cancel() {
    record Cancelled(List<String> cancelled) {}
    return servers.ask(new Request("POST", "/v1/cancellations"), Cancelled.class).cancelled();
  }

  /** Describes the store's deployments, newest first, under {@code deployments}. */
  public JsonNode deployments() {
    return servers.ask(new Request("GET", "/v1/deployments"), JsonNode.class);
  }

  /** Ends the deployment that is being built, and returns whether there was one. */
  public boolean cancelDeployment() {
    Request request = new Request("POST", "/v1/deployments/cancellations");
    return servers.ask(request, JsonNode.class).path("cancelled").asBoolean();
  }

  /** Keeps a version from clean-up for {@code lease}. To keep it longer, pin it again. */
  public void pin(long version, Duration lease) {
    servers.ask(
        new Request("POST", "/v1/versions/%s/pins", version).with("seconds", lease.toSeconds()),
        JsonNode.class);
  }

  /** Expires all but the newest {@code keep} versions and the pinned, and reports. */
  public JsonNode clean(int keep) {
    return servers.ask(new Request("POST", "/v1/cleanups").with("keep", keep), JsonNode.class);
  }

  /** As {@link #clean(int)}, with {@code age} in place of the server's {@code --keep-for}. */
  public JsonNode clean(int keep, Duration age) {
    return servers.ask(
        new Request("POST", "/v1/cleanups")
            .with("keep", keep)
            .with("keep_seconds", age.toSeconds()),
        JsonNode.class);
  }

  /** Returns one page of rows. {@link Query#following} asks for the next. */
  public Page rows(Query query) {
    var request = new Request("GET", "/v1/tables/%s/rows", query.table());
    query.key().forEach(field -> request.with("key", field));
    request.with("version", query.version()).with("limit", query.limit());
    return servers.ask(request.with("after", query.after()), Page.class);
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
   */
  public InputStream changes(String table, long from, long to) throws IOException {
    return new ChangeFeed(servers, table).between(from, to);
  }

  /** Passes on a table's changes since version {@code from}, until the follower says stop. */
  public void follow(String table, long from, Follower follower) {
    ChangeFeed feed = new ChangeFeed(servers, table);
    long version = from;
    do {
      long next = awaitAfter(version).version();
      feed.deliver(version, next, follower);
      version = next;
    } while (follower.reached(version));
  }

  /** Saves one of {@code shards} disjoint parts of a table, in format jsonl or parquet. */
  public void downloadShard(
      String table, long version, String format, int shard, int shards, Path file) {
    var request = new Request("GET", "/v1/tables/%s/shards/%s", table, shard).with("of", shards);
    servers.download(request.with("version", version).with("format", format), file, shard);
  }

  /** Saves one of {@code shards} disjoint parts of an input, as lines that a batch may hold. */
  public void downloadInputShard(String input, long version, int shard, int shards, Path file) {
    var request = new Request("GET", "/v1/inputs/%s/shards/%s", input, shard).with("of", shards);
    servers.download(request.with("version", version), file, shard);
  }

  /** Has the cluster write the kept records of inputs to a folder that the servers allow. */
  public JsonNode exportInputs(long version, List<String> inputs, String folder) {
    var request = new Request("POST", "/v1/versions/%s/exports", version);
    inputs.forEach(input -> request.with("input", input));
    return servers.ask(request.with("out", folder), JsonNode.class);
  }

  /** Has the cluster write tables (all, if none is named) to a folder that the servers allow. */
  public JsonNode export(long version, List<String> tables, String format, String folder) {
    var request = new Request("POST", "/v1/versions/%s/exports", version);
    tables.forEach(table -> request.with("table", table));
    return servers.ask(request.with("format", format).with("out", folder), JsonNode.class);
  }
}
