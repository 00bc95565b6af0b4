package dev.deltaforge.store.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.deltaforge.api.codec.Entries;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.errors.Names;
import dev.deltaforge.protocol.json.Json;
import java.util.ArrayList;
import java.util.List;

/**
 * The way back from {@link RowJson}: encodes a value that a reader was shown. What does not fit its
 * shape is an {@link IllegalArgumentException} that says what would. It is for keys, so decimals
 * are encoded without their scales.
 */
public final class FieldText {
  private static final int MOST_TOKENS = 200_000;

  /** A reader's key must not cost much more than its length, in time or in memory. */
  private static final ObjectReader KEYS =
      Json.WIRE
          .mapper()
          .reader()
          .with(
              Json.anyNames()
                  .setStreamReadConstraints(
                      Json.anyNames()
                          .streamReadConstraints()
                          .rebuild()
                          .maxNumberLength(ScalarText.LONGEST_NUMBER)
                          .maxTokenCount(MOST_TOKENS)
                          .build()));

  private FieldText() {}

  /**
   * Encodes a scalar written without quotes, {@code null} for none, or anything else in JSON. An
   * optional text that is the word null, in any number of quotes, takes one more pair of them.
   */
  public static void encode(Shape shape, String text, RowWriter out) {
    encode(shape, parse(shape, text), out);
  }

  /** Returns the fields of a routed key as the other {@code encode} takes them. */
  public static List<String> wordsOf(Shape.Struct key, byte[] row) {
    JsonNode fields = parse(key, new String(RowJson.render(key, row), UTF_8));
    List<String> optionals = optionalsIn(key);
    List<String> words = new ArrayList<>();
    for (String name : key.names()) {
      JsonNode value = fields.path(name);
      String word = value.isValueNode() ? value.asText() : value.toString();
      boolean looksNull =
          value.isTextual() && optionals.contains(name) && word.matches("(\"*)null\\1");
      words.add(looksNull ? '"' + word + '"' : word);
    }
    return words;
  }

  /** Encodes a value as {@link RowJson} renders it. */
  public static void encode(Shape shape, JsonNode value, RowWriter out) {
    if (shape instanceof Shape.Reversed reversed) {
      int start = out.length();
      encode(reversed.value(), value, out);
      out.invertFrom(start);
    } else if (shape instanceof Shape.Maybe maybe) {
      out.writeBoolean(!value.isNull());
      if (!value.isNull()) {
        encode(maybe.value(), value, out);
      }
    } else if (shape instanceof Shape.Many many) {
      encodeElements(many.element(), value, out);
      out.writeBoolean(false);
    } else if (shape instanceof Shape.SetOf set) {
      int start = out.length();
      encodeElements(set.element(), value, out);
      Entries.endSet(set, out, start);
    } else if (shape instanceof Shape.MapOf map) {
      encodeMap(map, value, out);
    } else if (shape instanceof Shape.Struct struct) {
      for (Shape.Field field : struct.fields()) {
        require(value.has(field.name()), "Give a JSON object with all its fields.");
        encode(field.shape(), value.get(field.name()), out);
      }
    } else if (shape instanceof Shape.Choice choice) {
      int position = choice.names().indexOf(value.asText());
      if (position < 0) {
        throw new IllegalArgumentException(Names.hint(value.asText(), choice.names()));
      }
      out.writeLong(position);
    } else if (!ScalarText.write((Shape.Scalar) shape, value.asText(), out)) {
      throw new IllegalArgumentException("Give " + ScalarText.expected((Shape.Scalar) shape) + ".");
    }
  }

  /** Returns the names of the fields in which the bare word null means none. */
  public static List<String> optionalsIn(Shape.Struct key) {
    return key.fields().stream()
        .filter(field -> field.shape().mayBeAbsent())
        .map(Shape.Field::name)
        .toList();
  }

  private static void encodeElements(Shape element, JsonNode list, RowWriter out) {
    require(list.isArray(), "Give a list, in JSON.");
    for (JsonNode each : list) {
      out.writeBoolean(true);
      encode(element, each, out);
    }
  }

  private static void encodeMap(Shape.MapOf map, JsonNode value, RowWriter out) {
    int start = out.length();
    if (map.hasSimpleKeys() && !value.isArray()) {
      require(value.isObject(), "Give a JSON object.");
      value
          .fieldNames()
          .forEachRemaining(
              key -> {
                out.writeBoolean(true);
                encode(map.key(), key, out);
                encode(map.value(), value.get(key), out);
              });
    } else {
      encodeElements(map.entry(), value, out);
    }
    Entries.endMap(map, out, start);
  }

  private static JsonNode parse(Shape shape, String text) {
    if (shape instanceof Shape.Reversed reversed) {
      return parse(reversed.value(), text);
    }
    if (shape instanceof Shape.Maybe maybe) {
      if (text.equals("null")) {
        return NullNode.getInstance();
      }
      int quotes = (text.length() - "null".length()) / 2;
      boolean isQuoted =
          quotes > 0 && text.equals("\"".repeat(quotes) + "null" + "\"".repeat(quotes));
      return isQuoted
          ? TextNode.valueOf(text.substring(1, text.length() - 1))
          : parse(maybe.value(), text);
    }
    if (shape instanceof Shape.Scalar || shape instanceof Shape.Choice) {
      return TextNode.valueOf(text);
    }
    try {
      return KEYS.readTree(text);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(
          e instanceof StreamConstraintsException
              ? "It has too many values, or too long a number."
              : "Give it in JSON.",
          e);
    }
  }

  private static void require(boolean fits, String advice) {
    if (!fits) {
      throw new IllegalArgumentException(advice);
    }
  }
}
