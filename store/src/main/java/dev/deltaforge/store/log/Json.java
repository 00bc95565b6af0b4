package dev.deltaforge.store.log;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.store.json.Mapping;
import java.io.IOException;
import java.time.Instant;

/** Writes and reads the records in log entries. Their names are part of the store's format. */
public final class Json {
  private static final Mapping SAVED =
      new Mapping(
          new ObjectMapper()
              .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
              .addMixIn(Shape.class, ShapeKinds.class)
              .registerModule(
                  new SimpleModule()
                      .addSerializer(Instant.class, ToStringSerializer.instance)
                      .addDeserializer(Instant.class, new InstantReader())));

  private Json() {}

  public static byte[] write(Object value) {
    return SAVED.write(value);
  }

  /** Reads bytes that have passed their checksum. */
  public static <T> T read(byte[] json, Class<T> type) {
    return SAVED.read(json, type);
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
  @JsonSubTypes({
    @JsonSubTypes.Type(name = "scalar", value = Shape.Scalar.class),
    @JsonSubTypes.Type(name = "choice", value = Shape.Choice.class),
    @JsonSubTypes.Type(name = "maybe", value = Shape.Maybe.class),
    @JsonSubTypes.Type(name = "many", value = Shape.Many.class),
    @JsonSubTypes.Type(name = "reversed", value = Shape.Reversed.class),
    @JsonSubTypes.Type(name = "struct", value = Shape.Struct.class)
  })
  private interface ShapeKinds {}

  private static final class InstantReader extends JsonDeserializer<Instant> {
    @Override
    public Instant deserialize(JsonParser in, DeserializationContext context) throws IOException {
      return Instant.parse(in.getText());
    }
  }
}
