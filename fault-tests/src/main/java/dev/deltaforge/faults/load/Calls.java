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
import dev.deltaforge.faults.product.Http;
import dev.deltaforge.faults.product.Http.Answer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/** Makes requests, and records each outcome. One that fails throws {@link Unanswered}. */
final class Calls {
  /** Short, so that many writes have an unknown outcome. */
  private static final Duration WRITE_PATIENCE = Duration.ofSeconds(4);

  private static final Duration PATIENCE = Duration.ofSeconds(15);

  private final List<String> servers;
  private final Http http;
  private final Recorder recorder;
  private final AtomicLong newestVersion = new AtomicLong();
  private final AtomicLong newestPublished = new AtomicLong();
  private final AtomicLong newestAcknowledged = new AtomicLong();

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
    return new Head(answer.required("version").asLong(), answer.required("input_version").asLong());
  }

  String anyServer() {
    return servers.get(ThreadLocalRandom.current().nextInt(servers.size()));
  }

  long newestVersion() {
    return newestVersion.get();
  }

  long newestPublished() {
    return newestPublished.get();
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
    return succeeded(path, http.get(server, path, PATIENCE));
  }

  Status status(String server) {
    Answer answer = get(server, "/v1/status");
    JsonNode status = answer.json();
    return record(new Status(answer.call(), headOf(status), status.required("accepted").asLong()));
  }

  void run(String server, String mode) {
    String path = "/v1/runs?mode=" + mode;
    Answer answer = succeeded(path, http.send(server, "POST", path, new byte[0], PATIENCE));
    record(new Ran(answer.call(), headOf(answer.json())));
  }

  void submit(String server, Sent batch) {
    Answer answer = succeeded("PUT " + batch.id(), put(server, batch.id(), batch.lines()));
    long place = answer.json().required("input_version").asLong();
    record(
        new Acknowledged(
            answer.call(), batch.id(), place, answer.json().required("duplicate").asBoolean()));
    newestAcknowledged.accumulateAndGet(place, Math::max);
  }

  void misuse(String server, String id, String lines, int expectedStatus) {
    Answer answer = put(server, id, lines);
    record(new Misused(answer.call(), id, expectedStatus, answer.status()));
  }

  private Answer put(String server, String id, String lines) {
    return http.send(
        server, "PUT", "/v1/inputs/crawl/batches/" + id, lines.getBytes(UTF_8), WRITE_PATIENCE);
  }

  private Answer succeeded(String request, Answer answer) {
    if (!answer.isOk()) {
      record(new Failed(answer.call(), request, answer.status(), answer.body()));
      throw new Unanswered(answer.status());
    }
    return answer;
  }
}
