package dev.deltaforge.sql;

import dev.deltaforge.sql.RowType.Slot;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The Java of one module, as it is written. It depends only on the module's own statement and on
 * the columns that this reads, so that an edit elsewhere keeps the module's saved state.
 */
final class Source {

  static final String HEAD =
      """
      package generated;
      import dev.deltaforge.api.*;
      import dev.deltaforge.api.codec.*;
      import dev.deltaforge.api.input.*;
      import dev.deltaforge.api.reduce.*;
      import dev.deltaforge.sql.runtime.*;
      import java.math.*;
      import java.time.*;
      import java.util.*;
      import java.util.regex.Pattern;
      """;

  final String name;
  private final StringBuilder members = new StringBuilder();
  private final StringBuilder body = new StringBuilder();
  private final Map<List<Slot>, RowType> records = new HashMap<>();
  private final Map<String, String> constants = new HashMap<>();
  private final Map<String, Integer> counts = new HashMap<>();

  Source(String name) {
    this.name = name;
  }

  static String classOf(String table) {
    return "Sql_" + table;
  }

  static String include(String table) {
    return "pipeline.include(%s.class)".formatted(classOf(table));
  }

  static String quote(String text) {
    return Exprs.of(text).java();
  }

  /** Returns a record with these fields. An error in a map names it, and so the view. */
  RowType record(List<Slot> slots) {
    return records.computeIfAbsent(slots, it -> declare(new RowType(fresh(name + "_"), it)));
  }

  RowType recordOf(List<Code> values) {
    return record(values.stream().map(it -> new Slot(it.type(), it.nullable(), "")).toList());
  }

  RowType declare(RowType type) {
    member(type.declaration());
    return type;
  }

  void member(String java) {
    members.append("  ").append(java).append('\n');
  }

  Code constant(Code value) {
    if (constants.putIfAbsent(value.java(), "c" + constants.size()) == null) {
      member(
          "static final %s c%s = %s;".formatted(value.type().java(), constants.size() - 1, value));
    }
    return new Code(constants.get(value.java()), value.type(), value.nullable());
  }

  /** Adds a statement to {@code define}, and returns the variable that holds its result. */
  String let(String format, Object... parts) {
    String variable = fresh("v");
    String java = parts.length == 0 ? format : format.formatted(parts);
    body.append("    var %s = %s;\n".formatted(variable, java));
    return variable;
  }

  /** Returns a step's name, in quotes. */
  String step(String kind) {
    return quote(fresh(name + " " + kind + " "));
  }

  String fresh(String prefix) {
    return prefix + counts.merge(prefix, 1, Integer::sum);
  }

  /** Returns the module, which hands on rows of its record {@code NAME_row}. */
  String finish(String lastStatements) {
    return HEAD
        + """
        public final class %1$s implements JobModule<Rows<%1$s.%5$s_row>> {
        %2$s
          public Rows<%5$s_row> define(Pipeline pipeline) {
        %3$s    %4$s
          }
        }
        """
            .formatted(classOf(name), members, body, lastStatements, name);
  }
}
