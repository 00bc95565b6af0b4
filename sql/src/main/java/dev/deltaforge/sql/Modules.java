package dev.deltaforge.sql;

import dev.deltaforge.api.codec.Shape;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.type.RelDataType;

/** The Java of a job: a module for each table and view, and a class that includes them. */
final class Modules {
  private final Map<String, String> sources = new LinkedHashMap<>();
  private final Map<String, RowType> tables = new HashMap<>();
  private final List<String> included = new ArrayList<>();

  /** Makes a Java job a module, so that it keeps its state when the SQL changes. */
  void addJavaJob(String className) {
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
  List<Field> addJavaTable(String name, Shape.Struct shape) {
    var source = new Source(name);
    List<Field> fields = new ArrayList<>();
    List<String> declared = new ArrayList<>();
    List<Code> values = new ArrayList<>();
    for (Shape.Field field : shape.fields()) {
      JavaField java = JavaField.of(field.shape(), source);
      if (java != null) {
        Field column = Field.of(field.name(), java.type(), java.nullable());
        column = java.declared().contains("Integer") ? column.with(Width.INTEGER) : column;
        declared.add(column.slot().annotations() + java.declared() + " f" + fields.size());
        values.add(java.read("r.f" + fields.size() + "()"));
        fields.add(column);
      }
    }
    source.member("public record Given(%s) {}".formatted(String.join(", ", declared)));
    source.let("pipeline.include(JavaJob.class)");
    String rows = source.let(reading(name));
    finish(source, rows, fields, values, "");
    return fields;
  }

  static String reading(String javaTable) {
    return "pipeline.table(%s, Given.class)".formatted(Source.quote(javaTable));
  }

  /** An input's record has its key first. */
  void addInput(String name, CreateTable table) {
    var source = new Source(name);
    List<Field> stored = new ArrayList<>(table.key());
    table.fields().stream().filter(it -> !stored.contains(it)).forEach(stored::add);
    RowType given = source.declare(new RowType("Given", stored.stream().map(Field::slot).toList()));
    String input =
        "Input.of(%s, Given.class%s)".formatted(Source.quote(name), namesOf(table.key()));
    if (stored.stream().anyMatch(it -> it.name().equalsIgnoreCase("deleted"))) {
      input += ".deletedWhen(\"_deleted\")";
    }
    StringBuilder checks = new StringBuilder();
    List<Code> values = new ArrayList<>();
    for (Field field : table.fields()) {
      Code value = given.read("r", stored.indexOf(field));
      if (value.type() == Type.DECIMAL) {
        String size = field.precision() + ", " + field.scale();
        String problem =
            Source.quote("\"%s\" does not fit DECIMAL(%s)".formatted(field.name(), size));
        checks.append("!Numbers.fits(%s, %s) ? Optional.of(%s) : ".formatted(value, size, problem));
        // A kept record was checked against the size that its column had then.
        String kept = "Numbers.kept(%s, %s, %s)".formatted(value, size, problem);
        value = new Code(kept, Type.DECIMAL, value.nullable());
      } else if (value.type() == Type.DOUBLE && value.nullable()) {
        value = Code.of(value.java(), Type.DOUBLE).unless(value + " == null");
      }
      values.add(value);
    }
    input += checks.isEmpty() ? "" : ".checkingRecords(r -> " + checks + "Optional.empty())";
    finish(source, source.let("pipeline.input(%s)", input), table.fields(), values, "");
    included.add(Source.include(name));
  }

  /** Adds a view, and returns its columns. */
  List<Field> addView(
      String name, List<String> names, Relation query, Catalog.Query typed, boolean publishes) {
    List<Width> widths = typed.columns().stream().map(Binder.Output::width).toList();
    var source = new Source(name);
    Data rows = Steps.write(query, source, tables);
    List<Code> values = new ArrayList<>();
    List<Field> fields = new ArrayList<>();
    for (RelDataType declared : RelOptUtil.getFieldTypeList(typed.rows().getRowType())) {
      Type type = Type.of(declared);
      Expr value = Exprs.cast(query.values().get(values.size()), type);
      Code code = rows.row().value(type == Type.DECIMAL ? Scalars.padded(value, declared) : value);
      values.add(code);
      String column = names.get(fields.size());
      fields.add(
          new Field(
              column,
              type,
              declared.getPrecision(),
              declared.getScale(),
              code.nullable(),
              widths.get(fields.size())));
    }
    String key = namesOf(fields.subList(0, keySize(query, typed.hasGroupBy())));
    String output = "pipeline.output(%s, rows%s);".formatted(Source.quote(name), key);
    finish(source, rows.rows(), fields, values, publishes ? output : "");
    if (publishes) {
      included.add(Source.include(name));
    }
    return fields;
  }

  /** Returns the text of each class by its simple name. */
  Map<String, String> sources() {
    Map<String, String> all = new LinkedHashMap<>(sources);
    String job =
        "public final class SqlJob implements Job { public void define(Pipeline pipeline) {";
    all.put("SqlJob", Source.HEAD + job + String.join(";\n", included) + ";}}");
    return all;
  }

  /** A table's key is its leading columns that it is grouped by, or else its first. */
  private static int keySize(Relation query, boolean hasGroupBy) {
    return (int)
        Math.max(
            1,
            query.values().stream().takeWhile(it -> isGroup(query.plan(), it, hasGroupBy)).count());
  }

  /**
   * Follows a column down to its aggregate. Above a GROUP BY, projections and joins keep rows
   * apart.
   */
  private static boolean isGroup(Plan plan, Expr value, boolean hasGroupBy) {
    if (plan instanceof Plan.Aggregate groups) {
      return groups.keys().containsKey(value);
    } else if (plan instanceof Plan.Union union && hasGroupBy) {
      Relation only = union.branches().get(0);
      int index = union.made().indexOf(value);
      return index >= 0 && isGroup(only.plan(), only.values().get(index), hasGroupBy);
    }
    return (plan instanceof Plan.Unary || (plan instanceof Plan.Join && hasGroupBy))
        && isGroup(plan.inputs().get(0), value, hasGroupBy);
  }

  /** Ends a module with a map to the rows that it hands on, and then with {@code last}. */
  private void finish(
      Source source, String rows, List<Field> fields, List<Code> values, String last) {
    var row = new RowType(source.name + "_row", fields.stream().map(Field::slot).toList());
    source.declare(row);
    String name = Source.classOf(source.name);
    String map =
        "var rows = %s.map(%s.class, r -> %s); ".formatted(rows, row.name(), row.make(values));
    sources.put(name, source.finish(map + last + " return rows;"));
    tables.put(source.name, new RowType(name + "." + row.name(), row.slots()));
  }

  private static String namesOf(List<Field> key) {
    return key.stream().map(it -> ", " + Source.quote(it.name())).collect(Collectors.joining());
  }
}
