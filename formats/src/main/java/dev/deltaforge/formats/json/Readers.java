package dev.deltaforge.formats.json;

import dev.deltaforge.api.codec.Shape;
import java.util.List;

/**
 * How the jobs that share a schema declare one of its values, oldest job first. It lets each job
 * get from a line what it would get alone.
 *
 * @param shapes each without the lists, optionals and reversals around it. A map is its entry
 */
record Readers(List<Shape> shapes) {
  static final Readers NONE = new Readers(List.of());

  Readers {
    shapes = shapes.stream().map(Readers::contents).distinct().toList();
  }

  /** Returns how the jobs that have this field of a record declare it. */
  Readers ofField(String name) {
    return new Readers(
        records().stream()
            .flatMap(record -> record.fields().stream())
            .filter(field -> field.name().equals(name))
            .map(Shape.Field::shape)
            .toList());
  }

  /** Returns the names that compete for a line's member in the oldest job that has this field. */
  List<String> namesBeside(String field, Shape.Struct shared) {
    return records().stream()
        .filter(record -> record.names().contains(field))
        .findFirst()
        .orElse(shared)
        .names();
  }

  /** Returns an encoder of a scalar that refuses what a job with another type would. */
  Encoder checkedBefore(Shape kept, Encoder encoder) {
    List<Encoder> others = shapes.stream().filter(it -> !it.equals(kept)).map(Encoder::of).toList();
    if (others.isEmpty()) {
      return encoder;
    }
    boolean isRoundedTwice = kept == Shape.Scalar.DOUBLE && shapes.contains(Shape.Scalar.FLOAT);
    return (in, out) -> {
      int start = in.position;
      int length = out.length();
      for (Encoder other : others) {
        other.encode(in, out);
        in.position = start;
        out.truncate(length);
      }
      if (isRoundedTwice && in.strictness != LineValidation.ACCEPTED) {
        checkRoundsAlike(in);
      }
      encoder.encode(in, out);
    };
  }

  /** The nearest float to a number need not be the nearest float to its nearest double. */
  private static void checkRoundsAlike(JsonScanner in) {
    int start = in.position;
    float once = Encoder.floating(in, Float::valueOf);
    in.position = start;
    float twice = Encoder.floating(in, Double::valueOf).floatValue();
    in.position = start;
    if (Float.compare(once, twice) != 0) {
      throw new TypeMismatchException(
          "is so near halfway between two floats that the job with a float would get the wrong one. Round it, or wait for the cutover");
    }
  }

  private List<Shape.Struct> records() {
    return shapes.stream()
        .filter(Shape.Struct.class::isInstance)
        .map(Shape.Struct.class::cast)
        .toList();
  }

  private static Shape contents(Shape shape) {
    if (shape instanceof Shape.Maybe maybe) {
      return contents(maybe.value());
    } else if (shape instanceof Shape.Many many) {
      return contents(many.element());
    } else if (shape instanceof Shape.Reversed reversed) {
      return contents(reversed.value());
    }
    return shape instanceof Shape.MapOf map ? map.entry() : shape;
  }
}
