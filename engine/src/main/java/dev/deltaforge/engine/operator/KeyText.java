package dev.deltaforge.engine.operator;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.engine.state.Sets;
import dev.deltaforge.store.sorted.Partitions;
import java.util.StringJoiner;
import java.util.function.Function;

/** Renders an encoded key for messages and reports. */
public final class KeyText {
  private static final int LONGEST = 300;

  private KeyText() {}

  public static String of(Shape shape, RowReader in) {
    String text = render(shape, in);
    return text.length() <= LONGEST ? text : text.substring(0, LONGEST) + "…";
  }

  /**
   * Returns what names the record of a kept row in an error: its input and its key. The read token
   * may see those, as it does for a record that fails a run, but nothing of the body.
   */
  public static Function<byte[], String> ofRecords(String input, Shape key) {
    return row ->
        "the record with key %s of input '%s'"
            .formatted(of(key, new RowReader().reset(row, Partitions.PREFIX)), input);
  }

  /**
   * As {@link #ofRecords(String, Shape)}, for a set of an input's current or quarantined records.
   */
  public static Function<byte[], String> ofRecords(String set, Graph graph) {
    return graph.inputs().stream()
        .filter(
            it -> set.equals(Sets.records(it.name())) || set.equals(Sets.quarantined(it.name())))
        .findFirst()
        .map(input -> ofRecords(input.name(), input.keyShape()))
        .orElse(row -> "a record of the set " + set);
  }

  private static String render(Shape shape, RowReader in) {
    if (shape instanceof Shape.Scalar scalar) {
      return switch (scalar) {
        case BOOLEAN -> String.valueOf(in.readBoolean());
        case INT, LONG -> String.valueOf(in.readLong());
        case DOUBLE -> String.valueOf(in.readDouble());
        case DECIMAL -> in.readDecimal().toString();
        case STRING -> in.readString();
      };
    }
    if (shape instanceof Shape.Choice choice) {
      return choice.names().get((int) in.readLong());
    }
    if (shape instanceof Shape.Maybe maybe) {
      return in.readBoolean() ? render(maybe.value(), in) : "none";
    }
    if (shape instanceof Shape.Reversed reversed) {
      in.invert();
      String text = render(reversed.value(), in);
      in.invert();
      return text;
    }
    if (shape instanceof Shape.Many many) {
      StringJoiner list = new StringJoiner(", ", "[", "]");
      while (in.readBoolean()) {
        list.add(render(many.element(), in));
      }
      return list.toString();
    }
    Shape.Struct struct = (Shape.Struct) shape;
    StringJoiner fields =
        struct.fields().size() == 1 ? new StringJoiner("") : new StringJoiner(", ", "(", ")");
    struct.fields().forEach(field -> fields.add(render(field.shape(), in)));
    return fields.toString();
  }
}
