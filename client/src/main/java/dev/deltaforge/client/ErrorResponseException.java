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

/** A server's error response: its problem document, or whatever a proxy sent in place of one. */
final class ErrorResponseException extends DeltaForgeException {
  private static final long serialVersionUID = 1;

  private final Duration retryAfter;

  private final boolean isUnknownToAProxy;

  private ErrorResponseException(
      ErrorCode code, String message, Duration retryAfter, boolean isUnknownToAProxy) {
    super(code, message);
    this.isUnknownToAProxy = isUnknownToAProxy;
    this.retryAfter = retryAfter;
  }

  static ErrorResponseException of(ResponseInfo response, byte[] body) {
    int status = response.statusCode();
    JsonNode problem = parse(body);
    ErrorCode code =
        Arrays.stream(ErrorCode.values())
            .filter(known -> known.name().equalsIgnoreCase(problem.path("code").asText()))
            .findAny()
            .orElse(
                status == 408 || status == 429 || status >= 500
                    ? ErrorCode.UNAVAILABLE
                    : ErrorCode.BAD_USAGE);
    String seconds = response.headers().firstValue("Retry-After").orElse("");
    return new ErrorResponseException(
        code,
        problem.path("detail").asText("The server answered with status " + status + "."),
        Duration.ofSeconds(seconds.matches("\\d{1,4}") ? Long.parseLong(seconds) : 0),
        status == 404 && !code.name().equalsIgnoreCase(problem.path("code").asText()));
  }

  /** Returns whether this is a 404 that no server made, as a gateway's that has lost its route. */
  boolean isUnknownToAProxy() {
    return isUnknownToAProxy;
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
