package dev.deltaforge.faults.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.faults.history.Event;
import dev.deltaforge.faults.history.Event.Acknowledged;
import dev.deltaforge.faults.history.Event.Failed;
import dev.deltaforge.faults.history.Event.Head;
import dev.deltaforge.faults.history.Event.Misused;
import dev.deltaforge.faults.history.Event.Ran;
import dev.deltaforge.faults.history.Event.Sent;
import dev.deltaforge.faults.history.Event.Status;
import dev.deltaforge.faults.history.Recorder;
import dev.deltaforge.faults.oracle.Json;
import dev.deltaforge.faults.product.Http;
import dev.deltaforge.faults.product.Http.Answer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Makes requests, and records each outcome. One that fails throws {@link Unanswered}. */
final class Calls {
  /** Short, so that many writes have an unknown outcome. */
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(4);

  private static final Duration TIMEOUT = Duration.ofSeconds(15);
  private static final Duration LISTING_TIMEOUT = Duration.ofSeconds(1);
  private static final int STAGE_AGAIN = 410;

  private final List<String> servers;
  private final Http http;
  private final Recorder recorder;
  private final LateCopies lateCopies = new LateCopies();
  private final AtomicLong newestVersion = new AtomicLong();
  private final AtomicLong newestPublished = new AtomicLong();
  private final AtomicLong noiseLines = new AtomicLong();
  private final AtomicLong newestAcknowledged = new AtomicLong();
  private volatile List<String> ingestProcesses = List.of();

  /** A request failed, which has been recorded. */
  static final class Unanswered extends RuntimeException {
    private static final long serialVersionUID = 1L;
    final int status;

    Unanswered(int status) {
      super("A request ended with status " + status, null, false, false);
      this.status = status;
    }
  }

  Calls(List<String> servers, Http http, Recorder recorder) {
    this.servers = servers;
    this.http = http;
    this.recorder = recorder;
  }

  static Head headOf(JsonNode answer) {
    String id = answer.required(answer.has("id") ? "id" : "version_id").asText();
    return new Head(
        answer.required("version").asLong(), id, answer.required("input_version").asLong());
  }

  List<String> servers() {
    return servers;
  }

  LateCopies lateCopies() {
    return lateCopies;
  }

  String anyServer() {
    return servers.get(ThreadLocalRandom.current().nextInt(servers.size()));
  }

  /**
   * Returns one of the ingest processes that were last listed, or a server if there is none. This
   * never fails, since its caller may have recorded a batch that it must now send.
   */
  String anyIngestProcess() {
    Answer answer = http.get(anyServer(), "/v1/ingest", LISTING_TIMEOUT);
    if (answer.isOk()) {
      ingestProcesses = answer.json().required("urls").valueStream().map(JsonNode::asText).toList();
    }
    List<String> urls = ingestProcesses;
    return urls.isEmpty()
        ? anyServer()
        : urls.get(ThreadLocalRandom.current().nextInt(urls.size()));
  }

  long newestVersion() {
    return newestVersion.get();
  }

  long newestPublished() {
    return newestPublished.get();
  }

  long noiseLines() {
    return noiseLines.get();
  }

  long newestAcknowledged() {
    return newestAcknowledged.get();
  }

  <E extends Event> E record(E event) {
    if (event instanceof Event.Sighting seen) {
      newestVersion.accumulateAndGet(seen.head().version(), Math::max);
      newestPublished.accumulateAndGet(seen.head().inputVersion(), Math::max);
    }
    return recorder.add(event);
  }

  Answer get(String server, String path) {
    return succeeded(path, http.get(server, path, TIMEOUT));
  }

  Status status(String server) {
    Answer answer = get(server, "/v1/status");
    JsonNode status = answer.json();
    return record(new Status(answer.call(), headOf(status), status.required("accepted").asLong()));
  }

  Answer post(String server, String path, String body, String... headers) {
    return succeeded(path, send(server, "POST", path, body.getBytes(UTF_8), TIMEOUT, headers));
  }

  Head run(String server, String mode) {
    Answer answer = post(server, "/v1/runs?mode=" + mode, "");
    return record(new Ran(answer.call(), headOf(answer.json()))).head();
  }

  void submit(String server, Sent batch) {
    acknowledge(batch, write(server, "PUT", "batches/" + batch.id(), batch.lines()));
  }

  /** Returns the receipt for one file of a batch. */
  String stage(String server, String name, byte[] file) {
    String path = "/v1/inputs/crawl/files?name=" + name;
    return succeeded(path, send(server, "POST", path, file, WRITE_TIMEOUT))
        .json()
        .required("receipt")
        .asText();
  }

  Acknowledged accept(String server, Sent batch, List<String> receipts) {
    String query = batch.snapshot() ? "?snapshot=true&confirm=true&reset_order=true" : "";
    return acknowledge(batch, offer(server, batch.id() + query, receipts));
  }

  /** Offers the files of an accepted batch under another id. */
  void acceptSpent(String server, String id, List<String> receipts) {
    Answer answer = offer(server, id, receipts);
    record(new Misused(answer.call(), id, STAGE_AGAIN, answer.status()));
  }

  void misuse(String server, String id, String lines, int expectedStatus) {
    Answer answer = write(server, "PUT", "batches/" + id, lines);
    record(new Misused(answer.call(), id, expectedStatus, answer.status()));
  }

  /** Returns whatever answer comes, and records nothing. */
  Answer attempt(String server, String method, String path) {
    return send(server, method, path, new byte[0], method.equals("PUT") ? WRITE_TIMEOUT : TIMEOUT);
  }

  Acknowledged acknowledge(Sent batch, Answer answer) {
    JsonNode body = succeeded("PUT " + batch.id(), answer).json();
    long place = body.required("input_version").asLong();
    boolean duplicate = body.required("duplicate").asBoolean();
    Acknowledged ack = record(new Acknowledged(answer.call(), batch.id(), place, duplicate));
    newestAcknowledged.accumulateAndGet(place, Math::max);
    noiseLines.addAndGet(answer.json().path("noise").asLong());
    return ack;
  }

  private Answer offer(String server, String id, List<String> receipts) {
    return write(server, "POST", "batches/" + id, Json.write(Map.of("receipts", receipts)));
  }

  private Answer write(String server, String method, String path, String body) {
    return send(server, method, "/v1/inputs/crawl/" + path, body.getBytes(UTF_8), WRITE_TIMEOUT);
  }

  private Answer send(
      String server, String method, String path, byte[] body, Duration timeout, String... headers) {
    Supplier<Answer> request = () -> http.send(server, method, path, body, timeout, headers);
    Answer answer = request.get();
    // A cancellation names nothing, so the checker must know of each, and of all it may have met.
    if (!path.endsWith("/cancellations") && !path.endsWith("/verifications")) {
      lateCopies.keep(method + " " + path, answer.status(), request);
    }
    return answer;
  }

  private Answer succeeded(String request, Answer answer) {
    if (!answer.isOk()) {
      record(new Failed(answer.call(), request, answer.status(), answer.body()));
      throw new Unanswered(answer.status());
    }
    return answer;
  }
}
