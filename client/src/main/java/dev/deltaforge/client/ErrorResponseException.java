package dev.deltaforge.client;

import static dev.deltaforge.protocol.json.Json.WIRE;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.io.IOException;
import java.net.http.HttpResponse.ResponseInfo;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;

/** A server's error response: its problem document, or whatever a proxy sent in place of one. */
final class ErrorResponseException extends DeltaForgeException {
  private static final long serialVersionUID = 1;

  private final Duration retryAfter;
  private final int status;
  private final boolean isOurs;

  private ErrorResponseException(
      ErrorCode code, String message, Duration retryAfter, int status, boolean isOurs) {
    super(code, message);
    this.retryAfter = retryAfter;
    this.status = status;
    this.isOurs = isOurs;
  }

  static ErrorResponseException of(ResponseInfo response, byte[] body) {
    int status = response.statusCode();
    JsonNode problem = parse(body);
    // A gateway may have a code of the same name, such as NOT_FOUND.
    Optional<ErrorCode> ours =
        Arrays.stream(ErrorCode.values())
            .filter(known -> known.name().equalsIgnoreCase(problem.path("code").asText()))
            .filter(known -> problem.has("detail"))
            .findAny();
    boolean isPassing = status == 408 || status == 429 || status >= 499;
    String seconds = response.headers().firstValue("Retry-After").orElse("");
    return new ErrorResponseException(
        ours.orElse(isPassing ? ErrorCode.UNAVAILABLE : ErrorCode.BAD_USAGE),
        problem.path("detail").asText("The server answered with status " + status + "."),
        Duration.ofSeconds(seconds.matches("\\d{1,4}") ? Long.parseLong(seconds) : 0),
        status,
        ours.isPresent());
  }

  /** Returns whether a server made it. A gateway's says nothing of what became of the request. */
  boolean isOurs() {
    return isOurs;
  }

  /** Returns whether it judges only the caller, and so says nothing of an earlier try. */
  boolean isOfTheToken() {
    return status == 401 || status == 403;
  }

  /**
   * Returns whether an older server lacks the route, or a gateway will not pass so large a body.
   */
  boolean isOfTheRoute() {
    return status == 404 || status == 405 || status == 413;
  }

  Duration retryAfter() {
    return retryAfter;
  }

  private static JsonNode parse(byte[] body) {
    try {
      return WIRE.mapper().readTree(body);
    } catch (IOException notJson) {
      return MissingNode.getInstance();
    }
  }
}
