package dev.deltaforge.kafka;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/**
 * Reads keys or values as Kafka Connect's JSON converter writes them: bare, or as {@code {"schema":
 * …, "payload": …}}. The schema is often most of a message, so a repeated one is not read again.
 */
final class PayloadReader {
  private static final List<String> WRAPPER = List.of("schema", "payload");

  /** What came before the payload in the last message that had a schema. */
  private byte[] start = {};

  private ConnectType type;

  record Payload(JsonSpan value, ConnectType type) {
    Payload child(String field) throws IOException {
      return new Payload(value.required(field), type.child(field));
    }
  }

  Payload read(byte[] json) throws IOException {
    int last = json.length - 1;
    if (type != null
        && last > start.length
        && Arrays.mismatch(start, json) == start.length
        && json[last] == '}') {
      return new Payload(JsonSpan.of(json, start.length, last), type);
    }
    JsonSpan whole = JsonSpan.of(json);
    if (!List.copyOf(whole.fields().keySet()).equals(WRAPPER)) {
      return new Payload(whole, ConnectType.UNKNOWN);
    }
    JsonSpan payload = whole.required("payload");
    type = ConnectType.of(whole.required("schema"));
    start = Arrays.copyOf(json, payload.from());
    return new Payload(payload, type);
  }
}
