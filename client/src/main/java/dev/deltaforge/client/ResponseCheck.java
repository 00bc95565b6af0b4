package dev.deltaforge.client;

import static dev.deltaforge.protocol.json.Json.WIRE;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.Headers;
import dev.deltaforge.protocol.RolledBack;
import dev.deltaforge.protocol.Submitted;
import java.net.http.HttpResponse.ResponseInfo;

/**
 * Tells a server's answer from other JSON with status 200, such as a gateway's. Fields that are
 * missing read as 0 or false, so without this any object would pass for an acknowledgement.
 */
final class ResponseCheck {
  private ResponseCheck() {}

  /** Returns the answer that was read from {@code json}, unless no server would have given it. */
  static <T> T checked(Request request, byte[] json, T answer) {
    boolean isOurs;
    if (answer instanceof Submitted batch) {
      isOurs = batch.inputVersion() > 0;
    } else if (answer instanceof RolledBack batch) {
      isOurs = batch.inputVersion() > 0;
    } else if (answer instanceof Page page) {
      isOurs = page.rows() != null;
    } else if (answer instanceof Record) {
      JsonNode fields = WIRE.read(json, JsonNode.class);
      isOurs = WIRE.tree(answer).properties().stream().anyMatch(it -> fields.has(it.getKey()));
    } else {
      isOurs = answer != null;
    }
    if (!isOurs) {
      throw foreign(request, null);
    }
    return answer;
  }

  /** Returns an answer that every server gives with this field. */
  static JsonNode having(Request request, String field, JsonNode answer) {
    if (!answer.hasNonNull(field)) {
      throw foreign(request, null);
    }
    return answer;
  }

  /**
   * A stream may rightly be empty, so only its headers tell. Without a length or chunks, a cut
   * would pass for its end.
   */
  static boolean isStream(ResponseInfo response) {
    String type = response.headers().firstValue("Content-Type").orElse("");
    return (type.startsWith("application/x-ndjson")
            || type.startsWith("application/vnd.apache.parquet"))
        && response.headers().firstValue(Headers.VERSION_ID).isPresent()
        && (response.headers().firstValue("Content-Length").isPresent()
            || response
                .headers()
                .firstValue("Transfer-Encoding")
                .orElse("")
                .equalsIgnoreCase("chunked"));
  }

  static DeltaForgeException foreign(Request request, Exception cause) {
    String problem =
        "The answer is not a DeltaForge server's. Check the URL, and that any gateway passes our headers on.";
    return request.isRead()
        ? new DeltaForgeException(ErrorCode.BAD_USAGE, problem, cause)
        : unknown(request, problem, cause);
  }

  /** Ends a write that no server is known to have refused. */
  static DeltaForgeException unknown(Request request, String problem, Exception cause) {
    return new DeltaForgeException(
        ErrorCode.UNAVAILABLE,
        "No server said what became of %s. It may have taken effect, and is safe to repeat.\n  %s"
            .formatted(request, problem),
        cause);
  }
}
