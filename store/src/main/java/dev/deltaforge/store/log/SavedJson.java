package dev.deltaforge.store.log;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.protocol.json.Json;

/**
 * The JSON of log entries. Unlike {@link Json#WIRE} it is part of the store's format, and refuses a
 * field that it does not know.
 */
public final class SavedJson {
  private static final Json SAVED =
      new Json(
          new ObjectMapper(Json.anyNames())
              .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
              .addMixIn(Shape.class, ShapeKinds.class)
              .registerModule(Json.isoTimes()));

  private SavedJson() {}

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
    @JsonSubTypes.Type(name = "set", value = Shape.SetOf.class),
    @JsonSubTypes.Type(name = "map", value = Shape.MapOf.class),
    @JsonSubTypes.Type(name = "reversed", value = Shape.Reversed.class),
    @JsonSubTypes.Type(name = "struct", value = Shape.Struct.class)
  })
  private interface ShapeKinds {}
}
