package dev.deltaforge.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The columns of an input as they are declared, and those of its key in their order. */
record CreateTable(List<Field> fields, List<Field> key) {
  private static final int MOST_DIGITS = 38;

  /** Reads what follows the table's name. */
  static CreateTable read(Statement words) {
    List<Field> fields = new ArrayList<>();
    List<List<String>> keys = new ArrayList<>();
    words.expect("(");
    do {
      if (words.accept("PRIMARY KEY (")) {
        keys.add(words.names());
        continue;
      }
      Field field = column(words);
      boolean isRequired = words.accept("NOT NULL");
      if (words.accept("PRIMARY KEY")) {
        keys.add(List.of(field.name()));
      }
      fields.add(isRequired || words.accept("NOT NULL") ? field.notNull() : field);
    } while (words.accept(","));
    if (!words.accept(")") || !words.isAtEnd()) {
      throw words.unexpected("NOT NULL, PRIMARY KEY or the end of the column or statement");
    } else if (keys.size() != 1) {
      throw words.problem("A table needs one PRIMARY KEY, by which batches change its rows");
    }
    List<Field> key = new ArrayList<>();
    for (String name : keys.get(0)) {
      Field field =
          fields.stream().filter(it -> it.name().equalsIgnoreCase(name)).findAny().orElse(null);
      if (field == null || key.contains(field) || field.type() == Type.DOUBLE) {
        throw words.problem("The key's column " + name + " is unknown, repeated or a DOUBLE");
      }
      fields.set(fields.indexOf(field), field.notNull());
      key.add(field.notNull());
    }
    return new CreateTable(fields, key);
  }

  private static Field column(Statement words) {
    String name = words.name();
    String written = words.accept("(") ? "(" : words.name().toUpperCase(Locale.ROOT);
    Type type = Type.named(written);
    if (type == null) {
      throw Refusal.of("The column or constraint " + name + " " + written, name);
    }
    Field field = sized(name, written, words);
    if (type == Type.VARCHAR && words.accept("(")) {
      var unusedLength = words.number();
      words.expect(")");
    }
    return field;
  }

  /** Reads the type after the AS of a CAST, or after two colons. */
  static Field typeOfCast(Statement words) {
    String written = words.name().toUpperCase(Locale.ROOT);
    Type type = Type.named(written);
    if (type == null) {
      throw Refusal.of("The type " + written, written);
    } else if ((type == Type.DECIMAL) != words.nextIs("\\(")) {
      throw words.problem(
          "In a cast, a DECIMAL needs its precision, and no other type may have one");
    } else if (written.matches("CHAR|CHARACTER") && !words.nextIs("VARYING")) {
      throw words.problem("A cast to CHAR keeps one character in other databases. Write TEXT");
    }
    return sized("", written, words);
  }

  /** Reads the rest of a type, but for a text's length. */
  private static Field sized(String name, String written, Statement words) {
    Type type = Type.named(written);
    if (type == Type.DECIMAL) {
      words.expect("(");
      int precision = words.number();
      int scale = words.accept(",") ? words.number() : 0;
      int most = name.isEmpty() ? Dialect.ANY_SCALE - 1 : MOST_DIGITS;
      if (precision < Math.max(1, scale) || precision > most) {
        throw words.problem(
            "A DECIMAL has 1 to %d digits, and no more of them after the point".formatted(most));
      }
      words.expect(")");
      return new Field(name, type, precision, scale, true, Width.NUMERIC);
    }
    var unusedLaterWords =
        Stream.of("PRECISION", "VARYING", "WITH TIME ZONE", "WITHOUT TIME ZONE")
            .anyMatch(words::accept);
    return Field.of(name, type, true).with(Width.named(written));
  }
}
