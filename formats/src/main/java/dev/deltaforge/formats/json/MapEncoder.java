package dev.deltaforge.formats.json;

import dev.deltaforge.api.codec.Entries;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Encodes a map, given as {@code {"a": 1}} or as {@code [{"key": "a", "value": 1}]}. Only the
 * second form can have records or lists as keys. Of a repeated key the last value counts.
 */
final class MapEncoder implements Encoder {
  /** The types that JSON writes without quotes, except as the name of a field. */
  private static final Set<Shape> UNQUOTED =
      Set.of(
          Shape.Scalar.BOOLEAN,
          Shape.Scalar.INT,
          Shape.Scalar.LONG,
          Shape.Scalar.FLOAT,
          Shape.Scalar.DOUBLE);

  private static final Pattern LITERAL =
      Pattern.compile("true|false|-?(0|[1-9][0-9]*)(\\.[0-9]+)?([eE][-+]?[0-9]+)?");

  private final Shape.MapOf map;
  private final Encoder key;
  private final Encoder value;
  private final Encoder entry;
  private final boolean hasUnquotedKeys;

  MapEncoder(Shape.MapOf map, Readers readers) {
    this.map = map;
    key = Encoder.ofKey(map.key());
    value = Encoder.of(map.value());
    entry = new ObjectEncoder(map.entry(), readers, 1, null);
    hasUnquotedKeys = UNQUOTED.contains(map.key());
  }

  @Override
  public void encode(JsonScanner in, RowWriter out) {
    int start = out.length();
    if (map.hasSimpleKeys() && in.take('{')) {
      Encoder.elements(this::field, '}', in, out, ENTRY_OBJECTS);
    } else {
      Encoder.require(
          in.take('['), map.hasSimpleKeys() ? "an object" : "a list of keys and values");
      Encoder.elements(entry, ']', in, out, ENTRY_OBJECTS);
    }
    Entries.endMap(map, out, start);
  }

  private void field(JsonScanner in, RowWriter out) {
    if (in.peek() != '"') {
      throw in.expected("a string");
    }
    try {
      key.encode(hasUnquotedKeys ? unquoted(in) : in, out);
    } catch (TypeMismatchException e) {
      throw e.within("key");
    }
    if (!in.take(':')) {
      throw in.expected("':'");
    }
    try {
      value.encode(in, out);
    } catch (TypeMismatchException e) {
      throw e.within("value");
    }
  }

  /** Returns a scanner of the literal in the string that comes next, or else of that string. */
  private static JsonScanner unquoted(JsonScanner in) {
    int start = in.position;
    String text = Encoder.text(in);
    if (LITERAL.matcher(text).matches()) {
      JsonScanner literal = new JsonScanner((text + "\n").getBytes(StandardCharsets.US_ASCII));
      literal.strictness = in.strictness;
      return literal;
    }
    in.position = start;
    return in;
  }
}
