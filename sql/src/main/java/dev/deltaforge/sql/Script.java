package dev.deltaforge.sql;

import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.lifecycle.deploy.SqlCompiler.JavaJob;
import dev.deltaforge.sql.code.Modules;
import dev.deltaforge.sql.plan.Planner;
import dev.deltaforge.sql.syntax.Catalog;
import dev.deltaforge.sql.syntax.CreateTable;
import dev.deltaforge.sql.syntax.Field;
import dev.deltaforge.sql.syntax.Refusal;
import dev.deltaforge.sql.syntax.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelRoot;
import org.apache.calcite.sql.SqlUtil;

/** A file's statements so far, as Java. A statement that is refused leaves no trace. */
final class Script {
  private final Catalog catalog = new Catalog();
  private final Modules modules = new Modules();
  private final Map<String, Integer> lines = new HashMap<>();
  private final Set<String> javaInputs = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
  private boolean hasInput;
  private boolean publishes;

  Script(Optional<JavaJob> base) {
    if (base.isPresent()) {
      modules.addJavaJob(base.get().className());
      for (Graph.Table<?> table : base.get().graph().tables()) {
        catalog.add(table.name(), modules.addJavaTable(table.name(), table.shape()));
      }
      base.get().graph().inputs().forEach(it -> javaInputs.add(it.name()));
      hasInput = true;
    }
  }

  void add(Statement words) {
    try {
      if (words.accept("CREATE TABLE")) {
        addTable(words);
      } else if (words.accept("CREATE MATERIALIZED VIEW")) {
        addView(words, /* isPublished= */ true);
      } else if (words.accept("CREATE VIEW")) {
        addView(words, /* isPublished= */ false);
      } else {
        throw words.problem(
            "A statement must begin with CREATE TABLE, CREATE VIEW or CREATE MATERIALIZED VIEW");
      }
    } catch (RuntimeException | AssertionError | StackOverflowError e) {
      Throwable cause = e;
      while (!(cause instanceof Refusal) && cause.getCause() != null) {
        cause = cause.getCause();
      }
      if (cause instanceof Refusal refusal) {
        throw refusal;
      }
      Refusal refusal =
          Refusal.at(
              0,
              "This statement cannot be planned (%s). Divide it into simpler views"
                  .formatted(cause.toString().lines().findFirst().orElseThrow()));
      refusal.initCause(e);
      throw refusal;
    }
  }

  Map<String, String> sources() {
    if (!hasInput || !publishes) {
      throw Refusal.at(
          0, "A job needs a CREATE TABLE or a --pipeline, and a CREATE MATERIALIZED VIEW");
    }
    return modules.sources();
  }

  /** Returns where the statement begins that a generated class was made of. */
  int lineOf(String className) {
    return lines.getOrDefault(Modules.tableOf(className), 1);
  }

  private void addTable(Statement words) {
    String name = newName(words);
    if (javaInputs.contains(name)) {
      throw words.problem(
          "The Java job has an input " + name + " already. Views read only its tables");
    }
    CreateTable table = CreateTable.read(words);
    checkDistinct(table.fields().stream().map(Field::name).toList());
    modules.addInput(name, table);
    catalog.add(name, table.fields());
    hasInput = true;
  }

  private void addView(Statement words, boolean isPublished) {
    String name = newName(words);
    List<String> names = words.accept("(") ? words.names() : new ArrayList<>();
    words.expect("AS");
    RelRoot query = catalog.query(words);
    if (names.isEmpty()) {
      for (String column : query.validatedRowType.getFieldNames()) {
        names.add(SqlUtil.isGeneratedAlias(column) ? "column" + (names.size() + 1) : column);
      }
    } else if (names.size() != query.fields.size()) {
      throw Refusal.at(
          0,
          "The view names %d columns, but its query has %d"
              .formatted(names.size(), query.fields.size()));
    }
    checkDistinct(names);
    var rows = query.project();
    catalog.add(
        name,
        modules.addView(
            name,
            names,
            Planner.plan(rows),
            RelOptUtil.getFieldTypeList(rows.getRowType()),
            isPublished));
    publishes |= isPublished;
  }

  private String newName(Statement words) {
    String name = words.name();
    if (!name.matches("[A-Za-z]\\w{0,63}")) {
      throw words.problem(
          "A name is a letter and up to 63 letters, digits or underscores, unlike " + name);
    } else if (catalog.has(name)) {
      throw words.problem("There is a table or view " + name + " already");
    }
    lines.put(name, words.firstLine());
    return name;
  }

  private static void checkDistinct(List<String> columns) {
    Set<String> seen = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (String column : columns) {
      if (!seen.add(column)) {
        throw Refusal.at(0, "Two columns are called " + column + ". Give each a name of its own");
      }
    }
  }
}
