package dev.deltaforge.engine.schema;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Reads an {@link InputFormat} back. Until an input's schema first changes, that text is all that
 * the store has of it, as in release 0.1.
 */
final class FormatParser {
  private final String text;
  private int position;

  private FormatParser(String text) {
    this.text = text;
  }

  static InputSchema parse(String format) {
    FormatParser parser = new FormatParser(format);
    Shape.Struct record = (Shape.Struct) parser.shape();
    for (int keyFields = 1; keyFields <= record.fields().size(); keyFields++) {
      if (InputFormat.of(record, keyFields).equals(format)) {
        return InputSchema.of(record, keyFields);
      }
    }
    throw parser.unreadable();
  }

  /** Returns nothing if the text is empty, or cannot be read back. */
  static Optional<InputSchema> tryParse(String format) {
    try {
      return Optional.of(parse(format));
    } catch (DeltaForgeException e) {
      return Optional.empty();
    }
  }

  private Shape shape() {
    if (take("{")) {
      List<Shape.Field> fields = new ArrayList<>();
      for (; !take("}"); take(", ")) {
        fields.add(new Shape.Field(upTo(": "), shape()));
      }
      return new Shape.Struct(List.copyOf(fields));
    } else if (take("one of [")) {
      String names = upTo("]");
      return new Shape.Choice(names.isEmpty() ? List.of() : List.of(names.split(", ")));
    } else if (take("optional ")) {
      return new Shape.Maybe(shape());
    } else if (take("list of ")) {
      return new Shape.Many(shape());
    } else if (take("set of ")) {
      return new Shape.SetOf(shape());
    } else if (take("map of ")) {
      Shape key = shape();
      take(" to ");
      return new Shape.MapOf(key, shape());
    } else if (take("descending ")) {
      return new Shape.Reversed(shape());
    }
    for (Shape scalar : Shape.Scalar.values()) {
      if (take(InputFormat.describe(scalar))) {
        return scalar;
      }
    }
    throw unreadable();
  }

  private boolean take(String word) {
    boolean found = text.startsWith(word, position);
    position += found ? word.length() : 0;
    return found;
  }

  private String upTo(String end) {
    int start = position;
    int found = text.indexOf(end, start);
    if (found < 0) {
      throw unreadable();
    }
    position = found + end.length();
    return text.substring(start, found);
  }

  private DeltaForgeException unreadable() {
    return new DeltaForgeException(
        ErrorCode.BAD_USAGE,
        """
        Cannot deploy this job: the schema %s cannot change, since a field's name contains ': '. \
        The store still has its old job. Give the input a new name, and submit its records again."""
            .formatted(text));
  }
}
