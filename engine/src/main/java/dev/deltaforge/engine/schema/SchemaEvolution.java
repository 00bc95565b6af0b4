package dev.deltaforge.engine.schema;

import dev.deltaforge.api.codec.Shape;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;

/** The rules by which an input's schema may change. Fields and constants are matched by name. */
final class SchemaEvolution {
  /**
   * A long is not widened to a double, nor an int to a float, which would round them. Only earlier
   * releases began to widen a float: see {@link #distortion}.
   */
  private static final Map<Shape, List<Shape>> WIDER =
      Map.of(
          Shape.Scalar.INT,
          List.of(Shape.Scalar.LONG, Shape.Scalar.DOUBLE, Shape.Scalar.DECIMAL),
          Shape.Scalar.LONG,
          List.of(Shape.Scalar.DECIMAL),
          Shape.Scalar.FLOAT,
          List.of(Shape.Scalar.DOUBLE));

  private static final Shape.Struct NO_FIELDS = new Shape.Struct(List.of());

  private SchemaEvolution() {}

  /** Says why some value of {@code kept} could not be read as {@code wanted}, if that is so. */
  static Optional<String> problem(Shape kept, Shape wanted, String path) {
    Shape from = ascending(kept);
    Shape to = ascending(wanted);
    if (to instanceof Shape.Maybe maybe) {
      return problem(present(from), maybe.value(), path);
    } else if (from instanceof Shape.Maybe) {
      return Optional.of(mayBeAbsent(path));
    } else if (from instanceof Shape.Many old && to instanceof Shape.Many now) {
      return problem(old.element(), now.element(), path);
    } else if (from instanceof Shape.SetOf old && to instanceof Shape.SetOf now) {
      return orderProblem(old.element(), now.element(), "elements", path);
    } else if (from instanceof Shape.MapOf old && to instanceof Shape.MapOf now) {
      return orderProblem(old.key(), now.key(), "keys", path)
          .or(() -> problem(old.value(), now.value(), path));
    } else if (from instanceof Shape.Struct old && to instanceof Shape.Struct now) {
      return now.fields().stream()
          .flatMap(field -> fieldProblem(old, field, path).stream())
          .findFirst();
    } else if (from instanceof Shape.Choice old && to instanceof Shape.Choice now) {
      return old.names().stream()
          .filter(name -> !now.names().contains(name))
          .findFirst()
          .map(
              name ->
                  "the field '%s' lacks the constant %s, which kept records may have. Put the constant back"
                      .formatted(path, name));
    } else if (from.equals(to) || WIDER.getOrDefault(from, List.of()).contains(to)) {
      return Optional.empty();
    }
    return Optional.of(
        "the field '%s' has the type %s, but kept records may have it as %s. Keep that type, or add an Optional field with another name"
            .formatted(path, InputFormat.describe(to), InputFormat.describe(from)));
  }

  /**
   * Returns {@code wanted} without each optional field, at any depth, that it could not read from
   * {@code kept} and that {@code live} lacks.
   */
  static Shape readableOf(Shape kept, Shape live, Shape wanted) {
    if (wanted instanceof Shape.Reversed now) {
      return new Shape.Reversed(readableOf(kept, live, now.value()));
    } else if (wanted instanceof Shape.Maybe now) {
      return new Shape.Maybe(readableOf(kept, live, now.value()));
    } else if (wanted instanceof Shape.Many now) {
      return new Shape.Many(readableOf(kept, live, now.element()));
    } else if (wanted instanceof Shape.MapOf now) {
      return new Shape.MapOf(now.key(), readableOf(kept, live, now.value()));
    }
    if (!(contents(kept) instanceof Shape.Struct old && wanted instanceof Shape.Struct now)) {
      return wanted;
    }
    Shape.Struct bound = contents(live) instanceof Shape.Struct struct ? struct : NO_FIELDS;
    List<Shape.Field> fields = new ArrayList<>();
    for (Shape.Field field : now.fields()) {
      Optional<Shape> stored = find(old, field.name());
      Optional<Shape> ofLive = find(bound, field.name());
      Shape shape =
          stored
              .map(it -> readableOf(it, ofLive.orElse(NO_FIELDS), field.shape()))
              .orElse(field.shape());
      if (ofLive.isPresent()
          || !shape.mayBeAbsent()
          || stored.flatMap(it -> problem(it, shape, "")).isEmpty()) {
        fields.add(new Shape.Field(field.name(), shape));
      }
    }
    return new Shape.Struct(List.copyOf(fields));
  }

  /**
   * Says why records in the version {@code kept} would differ from equal lines that are sent later,
   * once new batches go from {@code current} to {@code wanted}.
   */
  static Optional<String> distortion(Shape kept, Shape current, Shape wanted, String path) {
    if (!(contents(kept) instanceof Shape.Struct old
        && contents(current) instanceof Shape.Struct now
        && contents(wanted) instanceof Shape.Struct next)) {
      return contents(current) == Shape.Scalar.FLOAT && contents(wanted) == Shape.Scalar.DOUBLE
          ? Optional.of(
              "the field '%s' is a double, but kept records have it rounded to a float. Keep that type, or add an Optional field with another name"
                  .formatted(path))
          : Optional.empty();
    }
    return next.fields().stream()
        .filter(field -> find(old, field.name()).isPresent())
        .flatMap(field -> fieldDistortion(old, now, field, path).stream())
        .findFirst();
  }

  private static Optional<String> fieldDistortion(
      Shape.Struct kept, Shape.Struct current, Shape.Field field, String path) {
    String name = path.isEmpty() ? field.name() : path + "." + field.name();
    Optional<Shape> now = find(current, field.name());
    return now.isPresent()
        ? distortion(find(kept, field.name()).orElseThrow(), now.get(), field.shape(), name)
        : Optional.of(
            "the field '%s' was dropped, so only records from before that would have it. Give the field another name"
                .formatted(name));
  }

  /** A key decides a record's partition and order, so its bytes must stay as they are. */
  static Optional<String> keyProblem(Shape.Struct kept, Shape.Struct wanted) {
    return isEncodedAlike(kept, wanted)
        ? Optional.empty()
        : Optional.of(
            "the key is %s, but kept records are sorted by %s. In a key, only an int may become a long, and an enum may gain constants only after its last"
                .formatted(InputFormat.describe(wanted), InputFormat.describe(kept)));
  }

  /** Any other change could reorder a set's elements or a map's keys, or make two of them one. */
  private static Optional<String> orderProblem(Shape kept, Shape wanted, String what, String path) {
    return isEncodedAlike(kept, wanted)
        ? Optional.empty()
        : Optional.of(
            "the %s of the field '%s' have the type %s, but kept records may have them as %s. There, only an int may become a long, and an enum may gain constants only after its last"
                .formatted(what, path, InputFormat.describe(wanted), InputFormat.describe(kept)));
  }

  /**
   * Returns a schema that has the fields of both, and admits only values that both can read. Since
   * {@code wanted} can read {@code kept}, those are the values of {@code kept}.
   */
  static Shape forBoth(Shape kept, Shape wanted) {
    return union(kept, wanted, (old, now) -> old);
  }

  /**
   * As {@link #forBoth}, but with the wider number where the narrow one would lose something. A
   * float would round a double, and a whole number would drop the scale of 100.00.
   */
  static Shape keepingBoth(Shape kept, Shape wanted) {
    return union(kept, wanted, (old, now) -> rounds(old, now) ? now : old);
  }

  private static Shape union(Shape kept, Shape wanted, BinaryOperator<Shape> scalar) {
    Shape to = ascending(wanted);
    if (kept instanceof Shape.Reversed old) {
      return new Shape.Reversed(union(old.value(), to, scalar));
    } else if (kept instanceof Shape.Maybe old) {
      return new Shape.Maybe(union(old.value(), present(to), scalar));
    } else if (to instanceof Shape.Maybe now) {
      return union(kept, now.value(), scalar);
    } else if (kept instanceof Shape.Many old && to instanceof Shape.Many now) {
      return new Shape.Many(union(old.element(), now.element(), scalar));
    } else if (kept instanceof Shape.MapOf old && to instanceof Shape.MapOf now) {
      return new Shape.MapOf(old.key(), union(old.value(), now.value(), scalar));
    } else if (kept instanceof Shape.Struct old && to instanceof Shape.Struct now) {
      List<Shape.Field> fields = new ArrayList<>();
      for (Shape.Field field : now.fields()) {
        Shape both =
            find(old, field.name())
                .map(it -> union(it, field.shape(), scalar))
                .orElse(field.shape());
        fields.add(new Shape.Field(field.name(), both));
      }
      old.fields().stream().filter(field -> find(now, field.name()).isEmpty()).forEach(fields::add);
      return new Shape.Struct(List.copyOf(fields));
    }
    return scalar.apply(kept, to);
  }

  /** Returns whether {@code shape} has every field of {@code other}, at any depth. */
  static boolean hasAllFields(Shape shape, Shape other) {
    return covers(shape, other, (own, theirs) -> true);
  }

  /** As {@link #hasAllFields}, and it rounds no number that {@code other} keeps. */
  static boolean keepsAllOf(Shape shape, Shape other) {
    return covers(shape, other, (own, theirs) -> !rounds(own, theirs));
  }

  private static boolean covers(Shape shape, Shape other, BiPredicate<Shape, Shape> scalar) {
    if (!(contents(shape) instanceof Shape.Struct own
        && contents(other) instanceof Shape.Struct all)) {
      return scalar.test(contents(shape), contents(other));
    }
    return all.fields().stream()
        .allMatch(
            field ->
                find(own, field.name())
                    .filter(it -> covers(it, field.shape(), scalar))
                    .isPresent());
  }

  private static boolean rounds(Shape shape, Shape other) {
    return other == Shape.Scalar.DECIMAL
        ? shape == Shape.Scalar.INT || shape == Shape.Scalar.LONG
        : shape == Shape.Scalar.FLOAT && other == Shape.Scalar.DOUBLE;
  }

  /** Returns whether two fields of one record, at any depth, differ only in letter case. */
  static boolean hasNamesAlikeButForCase(Shape shape) {
    return contents(shape) instanceof Shape.Struct struct
        && struct.fields().stream()
            .anyMatch(
                field ->
                    struct.names().stream().filter(field.name()::equalsIgnoreCase).count() > 1
                        || hasNamesAlikeButForCase(field.shape()));
  }

  private static Optional<String> fieldProblem(Shape.Struct kept, Shape.Field field, String path) {
    String name = path.isEmpty() ? field.name() : path + "." + field.name();
    Optional<Shape> old = find(kept, field.name());
    if (old.isPresent()) {
      return problem(old.get(), field.shape(), name);
    }
    return field.shape().mayBeAbsent() ? Optional.empty() : Optional.of(mayBeAbsent(name));
  }

  private static String mayBeAbsent(String path) {
    return "the field '%s' is required, but kept records may lack it. Make it an Optional"
        .formatted(path);
  }

  static boolean isEncodedAlike(Shape kept, Shape wanted) {
    if (kept instanceof Shape.Struct old && wanted instanceof Shape.Struct now) {
      return old.names().equals(now.names())
          && IntStream.range(0, old.fields().size())
              .allMatch(
                  i -> isEncodedAlike(old.fields().get(i).shape(), now.fields().get(i).shape()));
    } else if (kept instanceof Shape.Choice old && wanted instanceof Shape.Choice now) {
      int count = old.names().size();
      return now.names().size() >= count && now.names().subList(0, count).equals(old.names());
    } else if (kept instanceof Shape.MapOf old && wanted instanceof Shape.MapOf now) {
      return isEncodedAlike(old.entry(), now.entry());
    } else if (kept.getClass() == wanted.getClass() && inner(kept).isPresent()) {
      return isEncodedAlike(inner(kept).get(), inner(wanted).orElseThrow());
    }
    return kept.equals(wanted) || (kept == Shape.Scalar.INT && wanted == Shape.Scalar.LONG);
  }

  private static Optional<Shape> find(Shape.Struct struct, String name) {
    return struct.fields().stream()
        .filter(field -> field.name().equals(name))
        .findFirst()
        .map(Shape.Field::shape);
  }

  private static Shape ascending(Shape shape) {
    return shape instanceof Shape.Reversed reversed ? reversed.value() : shape;
  }

  private static Shape present(Shape shape) {
    return shape instanceof Shape.Maybe maybe ? maybe.value() : shape;
  }

  /** Returns what is left without any collections, optionals and reversals around it. */
  private static Shape contents(Shape shape) {
    return inner(shape).map(SchemaEvolution::contents).orElse(shape);
  }

  private static Optional<Shape> inner(Shape shape) {
    if (shape instanceof Shape.Many many) {
      return Optional.of(many.element());
    } else if (shape instanceof Shape.SetOf set) {
      return Optional.of(set.element());
    } else if (shape instanceof Shape.MapOf map) {
      return Optional.of(map.value());
    } else if (shape instanceof Shape.Maybe maybe) {
      return Optional.of(maybe.value());
    }
    return shape instanceof Shape.Reversed reversed
        ? Optional.of(reversed.value())
        : Optional.empty();
  }
}
