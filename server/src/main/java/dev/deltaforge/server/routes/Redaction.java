package dev.deltaforge.server.routes;

import static dev.deltaforge.protocol.json.Json.WIRE;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.QuarantineList;
import dev.deltaforge.server.http.AccessRole;
import io.javalin.http.Context;
import java.util.List;

/**
 * Keeps the kept input from every caller but an admin. A job's exception may quote the record that
 * it failed on, and a group's key may be a field that no table publishes. So both are withheld, and
 * all that others learn of a record is its key, if it stops runs or is quarantined.
 *
 * <p>Sizes are withheld too. A record is stored as a difference from its old body, and compressed
 * with its neighbours, so its size tells a writer how much of a guess was right.
 */
final class Redaction {
  private static final String WITHHELD = "(needs the admin token)";
  private static final String WHERE =
      "The message may quote a record, so it needs the admin token.";

  private static final List<String> SIZES = List.of("bytes_read", "bytes_written", "saved_bytes");

  private Redaction() {}

  /** Returns a status, a run report, an explanation or a list of such, as the caller may see it. */
  static Object ofReport(Context request, Object report) {
    if (AccessRole.heldBy(request) == AccessRole.ADMIN) {
      return report;
    }
    JsonNode copy = copyOf(report);
    for (String field : List.of("last_failure", "failure")) {
      for (JsonNode failure : copy.findValues(field)) {
        String code = failure.path("code").asText();
        if (failure instanceof ObjectNode fields && !code.equals(ErrorCode.CANCELLED.name())) {
          fields.put("message", messageFor(code, failure.at("/records/0")));
          failure.path("records").forEach(record -> withhold(record, "fingerprint"));
        }
      }
    }
    copy.findParents("dearest_key").forEach(step -> withhold(step, "dearest_key"));
    copy.path("holds")
        .findParents("examples")
        .forEach(it -> ((ObjectNode) it).put("digest", WITHHELD).putArray("examples"));
    // A source's warning may quote the URL of a failed fetch.
    for (JsonNode notices : copy.findValues("notices")) {
      if (!notices.path("warnings").isEmpty()) {
        ((ObjectNode) notices).putArray("warnings").add(WITHHELD);
      }
    }
    zeroSizes(copy);
    copy.path("hot_keys").forEach(hot -> withhold(hot, "key"));
    return copy;
  }

  static Object ofQuarantined(Context request, QuarantineList list) {
    if (AccessRole.heldBy(request) == AccessRole.ADMIN) {
      return list;
    }
    JsonNode copy = copyOf(list);
    copy.path("records").forEach(entry -> withhold(entry, "reason"));
    return copy;
  }

  /** Returns the failure of a run, as the caller who asked for that run may see it. */
  static DeltaForgeException ofRun(Context request, DeltaForgeException failure) {
    return AccessRole.heldBy(request) == AccessRole.ADMIN || failure.code() == ErrorCode.CANCELLED
        ? failure
        : new DeltaForgeException(
            failure.code(), "The run failed with %s. %s".formatted(failure.code(), WHERE), failure);
  }

  private static String messageFor(String code, JsonNode record) {
    String place =
        record.isObject()
            ? " in step '%s', at key %s"
                .formatted(record.path("step").asText(), record.path("key").asText())
            : "";
    return "%s%s. %s".formatted(code, place, WHERE);
  }

  private static void withhold(JsonNode parent, String field) {
    if (!parent.path(field).asText().isEmpty()) {
      ((ObjectNode) parent).put(field, WITHHELD);
    }
  }

  private static void zeroSizes(JsonNode node) {
    for (String size : SIZES) {
      if (node.path(size).isNumber()) {
        ((ObjectNode) node).put(size, 0);
      }
    }
    node.forEach(Redaction::zeroSizes);
  }

  private static JsonNode copyOf(Object body) {
    return WIRE.read(WIRE.write(body), JsonNode.class);
  }
}
