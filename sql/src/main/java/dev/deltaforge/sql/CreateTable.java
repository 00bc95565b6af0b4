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
    } else if (type == Type.DECIMAL) {
      words.expect("(");
      int precision = words.number();
      int scale = words.accept(",") ? words.number() : 0;
      if (precision < Math.max(1, scale) || precision > MOST_DIGITS) {
        throw words.problem("A DECIMAL has 1 to 38 digits, and no more of them after the point");
      }
      words.expect(")");
      return new Field(name, type, precision, scale, true);
    }
    var unusedSecondWord =
        Stream.of("PRECISION", "VARYING", "WITH TIME ZONE").anyMatch(words::accept);
    if (type == Type.VARCHAR && words.accept("(")) {
      var unusedLength = words.number();
      words.expect(")");
    }
    return Field.of(name, type, true);
  }
}
