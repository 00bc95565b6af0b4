package dev.deltaforge.sql;

import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A generated record, whose fields are f0, f1 and so on. A null is an empty Optional. */
record RowType(String name, List<Slot> slots) {
  /** A constructor takes at most 255. */
  private static final int MOST_WORDS = 250;

  /** One field. Its annotations end with a blank. */
  record Slot(Type type, boolean nullable, String annotations) {
    String java() {
      if (type == Type.MONTHS || type == Type.INTERVAL) {
        throw Refusal.of("A column that is an INTERVAL", "INTERVAL");
      } else if (nullable) {
        return "Optional<" + type.java() + ">";
      }
      return List.of(Type.BIGINT, Type.DOUBLE, Type.BOOLEAN).contains(type)
          ? type.java().toLowerCase(Locale.ROOT)
          : type.java();
    }
  }

  String declaration() {
    int words = slots.stream().mapToInt(it -> it.java().matches("long|double") ? 2 : 1).sum();
    if (words > MOST_WORDS) {
      throw Refusal.at(0, "A row may have 250 columns, and a number that is never null is two");
    }
    return IntStream.range(0, slots.size())
        .mapToObj(i -> slots.get(i).annotations + slots.get(i).java() + " f" + i)
        .collect(Collectors.joining(", ", "public record " + name + "(", ") {}"));
  }

  Code read(String row, int index) {
    Slot slot = slots.get(index);
    String field = "%s.f%s()".formatted(row, index);
    return slot.nullable
        ? new Code(field + ".orElse(null)", slot.type, true)
        : Code.of(field, slot.type);
  }

  String make(List<Code> values) {
    var made = new StringJoiner(", ", "new " + name + "(", ")");
    for (int i = 0; i < slots.size(); i++) {
      made.add((slots.get(i).nullable ? "Optional.ofNullable(%s)" : "%s").formatted(values.get(i)));
    }
    return made.toString();
  }
}
