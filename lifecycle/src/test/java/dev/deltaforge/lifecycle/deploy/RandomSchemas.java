package dev.deltaforge.lifecycle.deploy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.deltaforge.api.codec.Shape;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws schemas, allowed changes to them, and JSON values. It shares no logic with the engine. */
final class RandomSchemas {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
  private static final Shape.Field KEY = new Shape.Field("id", Shape.Scalar.STRING);
  private static final List<Long> EXTREMES =
      List.of(
          -1L,
          239L,
          240L,
          -257L,
          65_535L,
          0x7FFF_FFFFL,
          -0x8000_0000L,
          Long.MAX_VALUE,
          Long.MIN_VALUE);

  private final Random random;

  /** The fields that were dropped, by the path of their record. */
  private final Map<String, List<Shape.Field>> dropped = new HashMap<>();

  private int names;

  RandomSchemas(Random random) {
    this.random = random;
  }

  /** Returns the fields that follow the key. */
  Shape.Struct first() {
    return struct(2);
  }

  /** Returns a schema that may follow this one. */
  Shape.Struct change(Shape.Struct struct, String path) {
    List<Shape.Field> gone = dropped.computeIfAbsent(path, unused -> new ArrayList<>());
    List<Shape.Field> fields = new ArrayList<>();

    for (Shape.Field field : struct.fields()) {
      if (random.nextInt(6) == 0) {
        gone.add(field);
        continue;
      }
      Shape next = widen(ascending(field.shape()), path + "." + field.name());
      next = random.nextInt(8) == 0 ? optional(next) : next;
      boolean descending = field.shape() instanceof Shape.Reversed != (random.nextInt(8) == 0);
      fields.add(new Shape.Field(field.name(), descending ? new Shape.Reversed(next) : next));
    }
    if (random.nextBoolean()) {
      fields.add(field(optional(shape(path.isEmpty() ? 2 : 0))));
    }
    if (random.nextInt(3) == 0) {
      Collections.shuffle(fields, random);
    }
    return new Shape.Struct(fields);
  }

  /** Returns a value that suits all these schemas, of which the first is the oldest. */
  JsonNode value(List<Shape> shapes, String path) {
    List<Shape> plain = shapes.stream().map(RandomSchemas::present).toList();
    if (shapes.stream().allMatch(it -> ascending(it) instanceof Shape.Maybe)
        && random.nextBoolean()) {
      return NullNode.instance;
    } else if (plain.get(0) instanceof Shape.Many) {
      ArrayNode list = NODES.arrayNode();
      IntStream.range(0, random.nextInt(3)).forEach(i -> list.add(value(elements(plain), path)));
      return list;
    } else if (plain.get(0) instanceof Shape.SetOf) {
      ArrayNode set = NODES.arrayNode();
      random.ints(random.nextInt(4), -2, 3).forEach(set::add);
      return set;
    } else if (plain.get(0) instanceof Shape.MapOf) {
      ObjectNode map = NODES.objectNode();
      for (int key : random.ints(random.nextInt(3), -2, 3).toArray()) {
        map.set("" + key, value(mapValues(plain), path));
      }
      return map;
    } else if (plain.get(0) instanceof Shape.Choice choice) {
      return NODES.textNode(pick(choice.names()));
    } else if (plain.get(0) instanceof Shape.Scalar scalar) {
      return scalar(scalar);
    }
    ObjectNode object = NODES.objectNode();
    dropped.getOrDefault(path, List.of()).forEach(field -> object.put(field.name(), "ignored"));
    fieldsOf(plain).forEach((name, own) -> object.set(name, value(own, path + "." + name)));
    return object;
  }

  /** Returns what is left of a value that has the fields of these schemas, and no others. */
  static JsonNode project(JsonNode value, List<Shape> shapes) {
    List<Shape> plain = shapes.stream().map(RandomSchemas::present).toList();
    if (value.isArray() && plain.get(0) instanceof Shape.SetOf) {
      Set<Long> elements = new TreeSet<>();
      value.forEach(element -> elements.add(element.asLong()));
      return NODES.textNode(elements.toString());
    } else if (value.isObject() && plain.get(0) instanceof Shape.MapOf) {
      ObjectNode map = NODES.objectNode();
      value
          .fieldNames()
          .forEachRemaining(key -> map.set(key, project(value.get(key), mapValues(plain))));
      return map;
    } else if (value.isArray()) {
      ArrayNode list = NODES.arrayNode();
      value.forEach(element -> list.add(project(element, elements(plain))));
      return list;
    } else if (value.isNumber()) {
      return NODES.textNode(new BigDecimal(value.asText()).stripTrailingZeros().toPlainString());
    } else if (!value.isObject()) {
      return value;
    }
    ObjectNode object = NODES.objectNode();
    fieldsOf(plain)
        .forEach(
            (name, own) -> {
              if (value.hasNonNull(name)) {
                object.set(name, project(value.get(name), own));
              }
            });
    return object;
  }

  /** Returns the Java declarations of a record {@code Row}, with a key before these fields. */
  static String declare(Shape.Struct body) {
    List<String> types = new ArrayList<>();
    Shape row = new Shape.Struct(Stream.concat(Stream.of(KEY), body.fields().stream()).toList());
    typeOf(row, "Row", types);
    return String.join("\n", types);
  }

  private static String typeOf(Shape shape, String name, List<String> types) {
    if (shape instanceof Shape.Struct struct) {
      List<String> fields = new ArrayList<>();
      for (Shape.Field field : struct.fields()) {
        String type = typeOf(ascending(field.shape()), "T" + field.name(), types);
        fields.add(
            (field.shape() instanceof Shape.Reversed ? "@Descending " : "")
                + type
                + " "
                + field.name());
      }
      types.add("public record %s(%s) {}".formatted(name, String.join(", ", fields)));
      return name;
    } else if (shape instanceof Shape.Choice choice) {
      types.add("public enum %s {%s}".formatted(name, String.join(", ", choice.names())));
      return name;
    } else if (shape instanceof Shape.Maybe maybe) {
      return "Optional<" + typeOf(maybe.value(), name, types) + ">";
    } else if (shape instanceof Shape.Many many) {
      return "List<" + typeOf(many.element(), name, types) + ">";
    } else if (shape instanceof Shape.SetOf set) {
      return "java.util.Set<" + typeOf(set.element(), name, types) + ">";
    } else if (shape instanceof Shape.MapOf map) {
      return "java.util.Map<%s, %s>"
          .formatted(typeOf(map.key(), name + "Key", types), typeOf(map.value(), name, types));
    }
    return List.of(
            "Boolean",
            "Integer",
            "Long",
            "Double",
            "BigDecimal",
            "String",
            "Float",
            "java.time.LocalDate",
            "java.time.Instant",
            "java.util.UUID",
            "byte[]")
        .get(((Shape.Scalar) shape).ordinal());
  }

  private Shape widen(Shape shape, String path) {
    if (shape instanceof Shape.Struct struct) {
      return change(struct, path);
    } else if (shape instanceof Shape.Maybe maybe) {
      return new Shape.Maybe(widen(maybe.value(), path));
    } else if (shape instanceof Shape.Many many) {
      return new Shape.Many(widen(many.element(), path));
    } else if (shape instanceof Shape.MapOf map) {
      return new Shape.MapOf(
          random.nextBoolean() ? map.key() : Shape.Scalar.LONG, widen(map.value(), path));
    } else if (random.nextBoolean()) {
      return shape;
    } else if (shape instanceof Shape.SetOf) {
      return new Shape.SetOf(Shape.Scalar.LONG);

    } else if (shape instanceof Shape.Choice choice) {
      List<String> constants = new ArrayList<>(choice.names());
      constants.add(random.nextInt(constants.size() + 1), "C" + names++);
      return new Shape.Choice(constants);
    } else if (shape == Shape.Scalar.INT) {
      return pick(List.of(Shape.Scalar.LONG, Shape.Scalar.DOUBLE, Shape.Scalar.DECIMAL));
    }
    return shape == Shape.Scalar.LONG ? Shape.Scalar.DECIMAL : shape;
  }

  private Shape.Struct struct(int depth) {
    return new Shape.Struct(
        IntStream.range(0, random.nextInt(5)).mapToObj(i -> field(shape(depth))).toList());
  }

  private Shape.Field field(Shape shape) {
    return new Shape.Field(
        "f" + names++, random.nextInt(4) == 0 ? new Shape.Reversed(shape) : shape);
  }

  private Shape shape(int depth) {
    return switch (random.nextInt(depth > 0 ? 10 : 5)) {
      case 0 -> Shape.Scalar.INT;
      case 1 -> new Shape.Choice(List.of("A", "B"));
      case 5 -> struct(depth - 1);
      case 6 -> new Shape.Many(shape(depth - 1));
      case 7 -> optional(shape(depth - 1));
      case 8 -> new Shape.SetOf(Shape.Scalar.INT);
      case 9 -> new Shape.MapOf(Shape.Scalar.INT, shape(depth - 1));
      default -> pick(List.of(Shape.Scalar.values()));
    };
  }

  /** Some strings are long enough to be kept in blob files. */
  private JsonNode scalar(Shape.Scalar scalar) {
    long whole = random.nextBoolean() ? random.nextInt(3) : pick(EXTREMES);
    return switch (scalar) {
      case BOOLEAN -> NODES.booleanNode(random.nextBoolean());
      case INT -> NODES.numberNode((int) whole);
      case LONG -> NODES.numberNode(whole);
      case DOUBLE -> NODES.numberNode((int) whole / 2.0);
      case FLOAT -> NODES.numberNode((short) whole / 4.0);
      case DATE -> NODES.textNode(LocalDate.ofEpochDay((int) whole).toString());
      case INSTANT -> NODES.textNode(Instant.ofEpochMilli(whole).toString());
      case UUID -> NODES.textNode(new UUID(pick(EXTREMES), whole).toString());
      case BYTES -> NODES.textNode(pick(List.of("", "AAE=", "//8=", "////".repeat(20_000))));
      case DECIMAL -> NODES.numberNode(BigDecimal.valueOf(whole, random.nextInt(2)));
      case STRING -> NODES.textNode(pick(List.of("", "a", "\0\1é", "long ".repeat(20_000))));
    };
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static Map<String, List<Shape>> fieldsOf(List<Shape> structs) {
    Map<String, List<Shape>> fields = new TreeMap<>();
    structs.stream()
        .flatMap(struct -> ((Shape.Struct) struct).fields().stream())
        .forEach(
            it -> fields.computeIfAbsent(it.name(), name -> new ArrayList<>()).add(it.shape()));
    return fields;
  }

  private static List<Shape> elements(List<Shape> lists) {
    return lists.stream().map(list -> ((Shape.Many) list).element()).toList();
  }

  private static List<Shape> mapValues(List<Shape> maps) {
    return maps.stream().map(map -> ((Shape.MapOf) map).value()).toList();
  }

  private static Shape optional(Shape shape) {
    return shape instanceof Shape.Maybe ? shape : new Shape.Maybe(shape);
  }

  private static Shape ascending(Shape shape) {
    return shape instanceof Shape.Reversed reversed ? reversed.value() : shape;
  }

  private static Shape present(Shape shape) {
    return ascending(shape) instanceof Shape.Maybe maybe ? maybe.value() : ascending(shape);
  }
}
