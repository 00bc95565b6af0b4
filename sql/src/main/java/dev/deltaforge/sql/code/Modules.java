package dev.deltaforge.sql.code;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.sql.code.RowType.Slot;
import dev.deltaforge.sql.plan.Expr;
import dev.deltaforge.sql.plan.Exprs;
import dev.deltaforge.sql.plan.Plan;
import dev.deltaforge.sql.plan.Relation;
import dev.deltaforge.sql.plan.Type;
import dev.deltaforge.sql.syntax.CreateTable;
import dev.deltaforge.sql.syntax.Dialect;
import dev.deltaforge.sql.syntax.Field;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.type.SqlTypeName;

/** The Java of a job: a module for each table and view, and a class that includes them. */
public final class Modules {
  private final Map<String, String> sources = new LinkedHashMap<>();
  private final Map<String, RowType> tables = new HashMap<>();
  private final List<String> included = new ArrayList<>();

  /** Makes a Java job a module, so that it keeps its state when the SQL changes. */
  public void addJavaJob(String className) {
    sources.put(
        "JavaJob",
        Source.HEAD
            + """
            public final class JavaJob implements JobModule<Void> {
              public Void define(Pipeline pipeline) {
                try {
                  ((Job) Class.forName(%s).getConstructor().newInstance()).define(pipeline);
                } catch (ReflectiveOperationException e) {
                  throw new IllegalStateException(e);
                }
                return null;
              }
            }
            """
                .formatted(Source.quote(className)));
    included.add("pipeline.include(JavaJob.class)");
  }

  /** Adds a table of the Java job, and returns those of its fields that SQL has a type for. */
  public List<Field> addJavaTable(String name, Shape.Struct shape) {
    var source = new Source(name);
    List<Field> fields = new ArrayList<>();
    List<String> declared = new ArrayList<>();
    List<Code> values = new ArrayList<>();
    for (Shape.Field field : shape.fields()) {
      JavaField.of(field.shape(), source)
          .ifPresent(
              it -> {
                declared.add(
                    "%s %s f%s".formatted(named(field.name()), it.declared(), values.size()));
                values.add(it.read("r.f" + values.size() + "()"));
                fields.add(
                    Field.of(field.name(), SqlTypeName.valueOf(it.type().name()), it.nullable()));
              });
    }
    source.member("public record Given(%s) {}".formatted(String.join(", ", declared)));
    finish(
        name,
        source,
        fields,
        row ->
            "pipeline.include(JavaJob.class); return pipeline.table(%s, Given.class).map(Row.class, r -> %s);"
                .formatted(Source.quote(name), row.make(values)));
    return fields;
  }

  /** An input's record has its key first. */
  public void addInput(String name, CreateTable table) {
    var source = new Source(name);
    List<Field> stored = new ArrayList<>(table.key());
    table.fields().stream().filter(it -> !stored.contains(it)).forEach(stored::add);
    boolean needsMap =
        !stored.equals(table.fields())
            || stored.stream().anyMatch(it -> it.type() == SqlTypeName.DOUBLE);
    RowType given = new RowType(needsMap ? "Given" : "Row", slotsOf(stored));
    String input =
        "Input.of(%s, %s.class%s)"
            .formatted(Source.quote(name), given.name(), namesOf(table.key()));
    if (stored.stream().anyMatch(it -> it.name().equalsIgnoreCase("deleted"))) {
      input += ".deletedWhen(\"_deleted\")";
    }
    StringBuilder checks = new StringBuilder();
    List<Code> values = new ArrayList<>();
    for (Field field : table.fields()) {
      Code value = given.read("r", stored.indexOf(field));
      if (value.type() == Type.DECIMAL) {
        checks.append(
            "if (Rules.misfit(%1$s, %2$s, %3$s, %4$s).isPresent()) return Rules.misfit(%1$s, %2$s, %3$s, %4$s); "
                .formatted(
                    Source.quote(field.name()), value.java(), field.precision(), field.scale()));
      }
      var column = new Expr.Column(value.type());
      values.add(
          value.type() == Type.DOUBLE
              ? new Expressions(source, Map.of(column, value))
                  .value(Exprs.call(Type.DOUBLE, "$0", column))
              : value);
    }
    if (!checks.isEmpty()) {
      input += ".checkingRecords(r -> { %sreturn Optional.empty(); })".formatted(checks);
    }
    String rows = source.let("pipeline.input(%s)", input);
    if (needsMap) {
      source.declare(given);
    }
    finish(
        name,
        source,
        table.fields(),
        row ->
            "return %s%s;"
                .formatted(rows, needsMap ? ".map(Row.class, r -> " + row.make(values) + ")" : ""));
    included.add(Source.include(name));
  }

  /** Adds a view, and returns its columns. */
  public List<Field> addView(
      String name, List<String> names, Relation query, List<RelDataType> types, boolean publishes) {
    var source = new Source(name);
    Data rows = Steps.write(query, source, tables);
    List<Code> values = new ArrayList<>();
    List<Field> fields = new ArrayList<>();
    for (RelDataType declared : types) {
      Type type = Type.of(declared);
      Expr value = Exprs.cast(query.values().get(values.size()), type);
      if (type == Type.DECIMAL) {
        value =
            Exprs.call(
                type, "Numbers.padded($0, $1)", value, Exprs.of(Dialect.shownScale(declared)));
      }
      Code code = rows.row().value(value);
      var unusedIfSavable = Slot.of(code).java();
      values.add(code);
      fields.add(
          new Field(
              names.get(fields.size()),
              SqlTypeName.valueOf(type.name()),
              declared.getPrecision(),
              declared.getScale(),
              code.nullable()));
    }
    String output =
        "pipeline.output(%s, rows%s); "
            .formatted(Source.quote(name), namesOf(fields.subList(0, keySize(query))));
    finish(
        name,
        source,
        fields,
        row ->
            "Rows<Row> rows = %s.map(Row.class, r -> %s); %sreturn rows;"
                .formatted(rows.rows(), row.make(values), publishes ? output : ""));
    if (publishes) {
      included.add(Source.include(name));
    }
    return fields;
  }

  /** Returns the table or view whose module has this class. */
  public static String tableOf(String simpleName) {
    return simpleName.replaceFirst("^" + Source.classOf(""), "");
  }

  /** Returns the text of each class by its simple name. */
  public Map<String, String> sources() {
    Map<String, String> all = new LinkedHashMap<>(sources);
    all.put(
        "SqlJob",
        Source.HEAD
            + "public final class SqlJob implements Job {\n  public void define(Pipeline pipeline) {\n%s  }\n}\n"
                .formatted(
                    included.stream().map("    %s;\n"::formatted).collect(Collectors.joining())));
    return all;
  }

  /** A table's key is its leading columns that it is grouped by, or else its first. */
  private static int keySize(Relation query) {
    Plan plan = query.plan();
    while (plan instanceof Plan.Filter || plan instanceof Plan.Window) {
      plan = plan.inputs().get(0);
    }
    return plan instanceof Plan.Aggregate groups
        ? (int) Math.max(1, query.values().stream().takeWhile(groups.keys()::containsKey).count())
        : 1;
  }

  private void finish(
      String name, Source source, List<Field> fields, Function<RowType, String> end) {
    RowType row = source.declare(new RowType("Row", slotsOf(fields)));
    sources.put(Source.classOf(name), source.finish(end.apply(row)));
    tables.put(name, new RowType(Source.classOf(name) + ".Row", row.slots()));
  }

  private static List<Slot> slotsOf(List<Field> fields) {
    return fields.stream()
        .map(
            it ->
                new Slot(Type.valueOf(it.type().name()), it.nullable(), "").with(named(it.name())))
        .toList();
  }

  private static String named(String name) {
    return "@Named(" + Source.quote(name) + ")";
  }

  private static String namesOf(List<Field> key) {
    return key.stream().map(it -> ", " + Source.quote(it.name())).collect(Collectors.joining());
  }
}
