package dev.deltaforge.sql;

import com.google.common.base.Throwables;
import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.lifecycle.deploy.SqlCompiler.JavaJob;
import java.util.ArrayList;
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

  private boolean hasInput;

  Script(Optional<JavaJob> base) {
    if (base.isPresent()) {
      modules.addJavaJob(base.get().className());
      for (Graph.Table<?> table : base.get().graph().tables()) {
        catalog.add(table.name(), modules.addJavaTable(table.name(), table.shape()));
      }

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
        throw words.unexpected("CREATE TABLE, CREATE VIEW or CREATE MATERIALIZED VIEW");
      }
    } catch (RuntimeException | AssertionError | StackOverflowError e) {
      Throwable cause = Throwables.getRootCause(e);
      String problem = "This is too intricate to plan (%.200s). Divide it".formatted(cause);
      throw cause instanceof Refusal known ? known : Refusal.at(0, problem);
    }
  }

  Map<String, String> sources() {
    if (!hasInput) {
      throw Refusal.at(0, "A job needs a CREATE TABLE or a --pipeline");
    }
    return modules.sources();
  }

  private void addTable(Statement words) {
    String name = newName(words);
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
      throw Refusal.at(0, "The query has " + query.fields.size() + " columns, unlike the view");
    }
    checkDistinct(names);
    var rows = query.project();
    Relation plan = new Planner().relation(rows);
    var types = RelOptUtil.getFieldTypeList(rows.getRowType());
    catalog.add(name, modules.addView(name, names, plan, types, isPublished));
  }

  private String newName(Statement words) {
    String name = words.name();
    if (!name.matches("[A-Za-z]\\w{0,63}")) {
      throw words.problem("A name is a letter and up to 63 letters, digits or underscores");
    } else if (catalog.has(name)) {
      throw words.problem("There is a table or view " + name + " already");
    }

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
