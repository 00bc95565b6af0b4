package dev.deltaforge.api.input;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.codec.Shape.Maybe;
import dev.deltaforge.api.codec.Shape.Scalar;
import java.util.List;
import java.util.Optional;

/**
 * The fields that {@link Input#fetches} fills. A record asks for whole fetches by its shape alone,
 * so that the rules for changing a schema also say how a deployment may change what it asks for.
 */
public final class FetchShape {
  public static final String STATUS = "status";
  public static final String MEDIA_TYPE = "media_type";
  public static final String HEADERS = "headers";
  public static final String HTML = "html";
  public static final String BODY = "body";

  private static final Shape MAYBE_TEXT = new Maybe(Scalar.STRING);

  private FetchShape() {}

  /** Returns whether the record has a {@code status} that is a required whole number. */
  public static boolean isDeclaredBy(Shape.Struct record) {
    return fieldOf(record, STATUS).filter(it -> it == Scalar.INT || it == Scalar.LONG).isPresent();
  }

  /** Returns why such a record could not take every fetch, in words that follow its name. */
  public static Optional<String> problemWith(Shape.Struct record) {
    if (fieldOf(record, HTML).filter(it -> !it.equals(MAYBE_TEXT)).isPresent()) {
      return Optional.of("must have 'html' as an Optional text, since a redirect has none");
    } else if (fieldOf(record, BODY).filter(it -> plain(it) != Scalar.BYTES).isPresent()) {
      return Optional.of("must have 'body' as byte[]. For a page's text, declare 'html'");
    } else if (fieldOf(record, MEDIA_TYPE).filter(it -> plain(it) != Scalar.STRING).isPresent()) {
      return Optional.of("must have 'media_type' as a String");
    } else if (fieldOf(record, HEADERS)
        .filter(it -> !(plain(it) instanceof Shape.Struct))
        .isPresent()) {
      return Optional.of("must have 'headers' as a record with a field for each header");
    }
    return headersOf(record).stream()
        .filter(it -> !it.shape().equals(MAYBE_TEXT) && !isList(it.shape()))
        .findFirst()
        .map(it -> "must have the header '" + it.name() + "' as Optional<String> or List<String>");
  }

  /** Returns the fields of its {@code headers}. */
  public static List<Shape.Field> headersOf(Shape.Struct record) {
    return fieldOf(record, HEADERS).map(FetchShape::plain).orElse(null) instanceof Shape.Struct it
        ? it.fields()
        : List.of();
  }

  /** Returns whether a header's field takes each of its values apart. */
  public static boolean isList(Shape header) {
    return plain(header).equals(new Shape.Many(Scalar.STRING));
  }

  private static Optional<Shape> fieldOf(Shape.Struct record, String name) {
    return record.fields().stream()
        .filter(it -> it.name().equals(name))
        .map(Shape.Field::shape)
        .findFirst();
  }

  private static Shape plain(Shape shape) {
    return shape instanceof Maybe maybe ? maybe.value() : shape;
  }
}
