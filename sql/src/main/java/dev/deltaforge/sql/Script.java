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

/** A file's statements so far, as Java. A statement that is refused leaves no trace. */
final class Script {
  private final Catalog catalog = new Catalog();
  private final Modules modules = new Modules();
  private final List<String> views = new ArrayList<>();
  private boolean hasInput;

  Script(Optional<JavaJob> base) {
    if (base.isPresent()) {
      modules.addJavaJob(base.get().className());
      base.get().graph().tables().forEach(this::addJavaTable);
      hasInput = true;
    }
  }

  void addJavaTable(Graph.Table<?> table) {
    catalog.add(table.name(), modules.addJavaTable(table.name(), table.shape()));
    hasInput = true;
  }

  List<String> views() {
    return views;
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
    Catalog.Query query = catalog.query(words);
    if (names.isEmpty()) {
      query
          .columns()
          .forEach(it -> names.add(it.isNamed() ? it.name() : "column" + (names.size() + 1)));
    } else if (names.size() != query.columns().size()) {
      throw Refusal.at(0, "The query has " + query.columns().size() + " columns, unlike the view");
    }
    checkDistinct(names);
    Relation plan = new Planner().relation(query.rows());
    catalog.add(name, modules.addView(name, names, plan, query, isPublished));
    views.add(name);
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
