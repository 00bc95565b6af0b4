package dev.deltaforge.store.log;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.exc.InvalidTypeIdException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.json.Json;
import java.io.IOException;
import java.io.UncheckedIOException;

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
    try {
      return SAVED.mapper().readValue(json, type);
    } catch (UnrecognizedPropertyException e) {
      throw unknown("field", e.getPropertyName());
    } catch (InvalidTypeIdException e) {
      throw unknown("kind", e.getTypeId());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Refuses something that a later release has saved. To skip it could lose what it describes. */
  public static DeltaForgeException unknown(String what, String name) {
    return new DeltaForgeException(
        ErrorCode.BAD_USAGE,
        "The store's logs have a %s '%s', which this DeltaForge does not know. Use the release that wrote it."
            .formatted(what, name));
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
