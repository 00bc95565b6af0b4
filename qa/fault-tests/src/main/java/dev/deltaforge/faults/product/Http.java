package dev.deltaforge.faults.product;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.faults.history.Clock;
import dev.deltaforge.faults.history.Event.Call;
import dev.deltaforge.faults.oracle.Json;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Plain requests, each to one server, with a deadline for the whole answer. Thread-safe. */
public final class Http {
  public static final Duration PATIENT = Duration.ofMinutes(2);

  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private final String token;

  /** The status is 0 if no whole answer came, and then the body says why. */
  public record Answer(Call call, int status, String body) {
    public boolean isOk() {
      return status / 100 == 2;
    }

    /** Returns the body of an answer that has to be a success. */
    public JsonNode json() {
      if (!isOk()) {
        throw new IllegalStateException(
            "%s answered %d: %s".formatted(call.server(), status, body));
      }
      return Json.parse(body);
    }
  }

  /** The token is null where the servers need none. */
  public Http(String token) {
    this.token = token;
  }

  public Answer get(String server, String path, Duration timeout) {
    return send(server, "GET", path, new byte[0], timeout);
  }

  /** {@code headers} has names and values in turn. */
  public Answer send(
      String server, String method, String path, byte[] body, Duration timeout, String... headers) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(server + path))
            .method(method, BodyPublishers.ofByteArray(body))
            .timeout(timeout);
    if (headers.length > 0) {
      request.headers(headers);
    }
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    long startUs = Clock.nowUs();
    var pending = CLIENT.sendAsync(request.build(), BodyHandlers.ofString());
    try {
      var response = pending.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
      return new Answer(
          new Call(server, startUs, Clock.nowUs()), response.statusCode(), response.body());
    } catch (ExecutionException | TimeoutException e) {
      pending.cancel(true);
      return new Answer(new Call(server, startUs, Clock.nowUs()), 0, e.toString());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("Interrupted during a request.", e);
    }
  }
}
