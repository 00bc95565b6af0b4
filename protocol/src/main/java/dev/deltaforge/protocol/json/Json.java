package dev.deltaforge.protocol.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.deser.std.JsonNodeDeserializer;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;

/** One way of turning values into JSON and back. Thread-safe. */
public record Json(ObjectMapper mapper) {
  /**
   * What servers, clients and commands say to each other: names in snake_case, times in ISO 8601,
   * every digit kept.
   */
  public static final Json WIRE =
      new Json(
          JsonMapper.builder(anyNames())
              .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
              .addModule(isoTimes().addDeserializer(JsonNode.class, new ExactTree()))
              .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
              .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
              .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
              .build());

  /**
   * Returns a factory for JSON in which names and values may be data. Jackson's usual one limits
   * their length, and keeps names in a table that refuses many with one hash, as the regular keys
   * of a map have.
   */
  public static JsonFactory anyNames() {
    return JsonFactory.builder()
        .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
        .streamReadConstraints(
            StreamReadConstraints.builder()
                .maxStringLength(Integer.MAX_VALUE)
                .maxNameLength(Integer.MAX_VALUE)
                .maxNumberLength(Integer.MAX_VALUE)
                .build())
        .build();
  }

  /** Returns the module that writes and reads an {@link Instant} in ISO 8601. */
  public static SimpleModule isoTimes() {
    return new SimpleModule()
        .addSerializer(Instant.class, ToStringSerializer.instance)
        .addDeserializer(
            Instant.class,
            new JsonDeserializer<>() {
              @Override
              public Instant deserialize(JsonParser in, DeserializationContext context)
                  throws IOException {
                return Instant.parse(in.getText());
              }
            });
  }

  public byte[] write(Object value) {
    try {
      return mapper.writeValueAsBytes(value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public <T> T read(byte[] json, Class<T> type) {
    try {
      return mapper.readValue(json, type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public <T> T read(JsonNode json, Class<T> type) {
    return mapper.convertValue(json, type);
  }

  public JsonNode tree(Object value) {
    return read(write(value), JsonNode.class);
  }

  /**
   * Reads a tree as Jackson does, but keeps the sign of -0.0, which a {@code BigDecimal} cannot.
   */
  private static final class ExactTree extends JsonDeserializer<JsonNode> {
    private static final JsonDeserializer<? extends JsonNode> JACKSON =
        JsonNodeDeserializer.getDeserializer(JsonNode.class);

    @Override
    public JsonNode deserialize(JsonParser in, DeserializationContext context) throws IOException {
      if (in.hasToken(JsonToken.START_OBJECT)) {
        ObjectNode object = context.getNodeFactory().objectNode();
        for (String name; (name = in.nextFieldName()) != null; ) {
          in.nextToken();
          object.set(name, deserialize(in, context));
        }
        return object;
      }
      if (in.hasToken(JsonToken.START_ARRAY)) {
        ArrayNode array = context.getNodeFactory().arrayNode();
        while (in.nextToken() != JsonToken.END_ARRAY) {
          array.add(deserialize(in, context));
        }
        return array;
      }
      boolean negativeZero =
          in.hasToken(JsonToken.VALUE_NUMBER_FLOAT) && in.getText().equals("-0.0");
      return negativeZero ? DoubleNode.valueOf(-0.0) : JACKSON.deserialize(in, context);
    }

    @Override
    public JsonNode getNullValue(DeserializationContext context) {
      return NullNode.getInstance();
    }

    @Override
    public Object getAbsentValue(DeserializationContext context) {
      return null;
    }
  }
}
