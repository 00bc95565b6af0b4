package dev.deltaforge.kafka;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Where a JSON value and its children lie in a message. Values are copied as they were written, so
 * no number is rounded and no long string is decoded.
 */
final class JsonSpan {
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CHARSET_DETECTION)
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .build();

  private final byte[] bytes;
  private final int from;
  private int to;
  private Map<String, JsonSpan> fields = Map.of();
  private List<JsonSpan> elements = List.of();

  /** Reads the value at the parser's token, and moves on to the token after it. */
  private JsonSpan(byte[] bytes, int start, int end, JsonParser parser) throws IOException {
    this.bytes = bytes;
    from = start + (int) parser.currentTokenLocation().getByteOffset();
    if (parser.hasToken(JsonToken.START_OBJECT)) {
      fields = new LinkedHashMap<>();
      for (parser.nextToken(); !parser.hasToken(JsonToken.END_OBJECT); ) {
        String name = parser.currentName();
        parser.nextToken();
        fields.put(name, new JsonSpan(bytes, start, end, parser));
      }
    } else if (parser.hasToken(JsonToken.START_ARRAY)) {
      elements = new ArrayList<>();
      for (parser.nextToken(); !parser.hasToken(JsonToken.END_ARRAY); ) {
        elements.add(new JsonSpan(bytes, start, end, parser));
      }
    }
    to =
        parser.nextToken() == null
            ? end
            : start + (int) parser.currentTokenLocation().getByteOffset();
    while (bytes[to - 1] == ',' || Character.isWhitespace(bytes[to - 1])) {
      to--;
    }
  }

  static JsonSpan of(byte[] bytes) throws IOException {
    return of(bytes, 0, bytes.length);
  }

  static JsonSpan of(byte[] bytes, int start, int end) throws IOException {
    try (JsonParser parser = JSON.createParser(bytes, start, end - start)) {
      JsonSpan value = parser.nextToken() == null ? null : new JsonSpan(bytes, start, end, parser);
      if (value == null || parser.hasCurrentToken()) {
        throw new JsonParseException(parser, "expected exactly one value");
      }
      return value;
    }
  }

  /** Returns where the value begins in its message. */
  int from() {
    return from;
  }

  Map<String, JsonSpan> fields() {
    return fields;
  }

  List<JsonSpan> elements() {
    return elements;
  }

  boolean startsWith(char first) {
    return bytes[from] == first;
  }

  boolean isNull() {
    return startsWith('n');
  }

  boolean is(byte[] json) {
    return Arrays.equals(bytes, from, to, json, 0, json.length);
  }

  private boolean is(JsonSpan other) {
    return Arrays.equals(bytes, from, to, other.bytes, other.from, other.to);
  }

  /** Compares strings and numbers by their text. {@code other} may be null. */
  boolean hasValueOf(JsonSpan other) throws IOException {
    if (other == null
        || fields.size() != other.fields.size()
        || elements.size() != other.elements.size()) {
      return false;
    } else if (is(other)) {
      return true;
    }
    boolean isSame = text().equals(other.text());
    for (Map.Entry<String, JsonSpan> field : fields.entrySet()) {
      isSame &= field.getValue().hasValueOf(other.fields.get(field.getKey()));
    }
    for (int i = 0; i < elements.size(); i++) {
      isSame &= elements.get(i).hasValueOf(other.elements.get(i));
    }
    return isSame;
  }

  /** Returns a field's name as it is written here, or null if there is no such field. */
  String nameInAnyCase(String field) {
    return fields.containsKey(field)
        ? field
        : fields.keySet().stream().filter(field::equalsIgnoreCase).findFirst().orElse(null);
  }

  JsonSpan required(String field) throws IOException {
    JsonSpan value = fields.get(field);
    if (value == null) {
      throw new IOException("has no \"%s\" field".formatted(field));
    }
    return value;
  }

  /** Returns the text of a field's string or number, or an empty text if there is no such field. */
  String text(String field) throws IOException {
    return fields.containsKey(field) ? fields.get(field).text() : "";
  }

  String text() throws IOException {
    try (JsonParser parser = JSON.createParser(bytes, from, to - from)) {
      parser.nextToken();
      return parser.getText();
    }
  }

  void copyTo(ByteArrayOutputStream out) {
    out.write(bytes, from, to - from);
  }
}
