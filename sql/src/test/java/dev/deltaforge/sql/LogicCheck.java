package dev.deltaforge.sql;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.sql.LogicFile.Query;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Makes a sample of a {@link LogicFile}'s queries the views of one job. The job is built on wrong
 * rows, which an incremental run then corrects. A table has no order, and the files have SQLite's
 * casts, so an answer that is not the file's must have DuckDB's rows.
 */
final class LogicCheck {
  private static final Pattern CREATE = Pattern.compile("(?s)CREATE TABLE (\\w+)\\s*\\((.*)\\)");
  private static final Pattern VIEW = Pattern.compile("\\b(?:Sql_)?(view\\d+)");

  private final Map<String, Integer> outcomes = new TreeMap<>();
  private final Map<String, Query> views = new LinkedHashMap<>();
  private final List<String> tables = new ArrayList<>();
  private final StringBuilder declarations = new StringBuilder();
  private final Duck duck;

  private LogicCheck(Duck duck) {
    this.duck = duck;
  }

  /** Returns how many queries had each outcome. None may be wrong. */
  static Map<String, Integer> run(String name, int count, Path folder)
      throws IOException, SQLException {
    LogicFile file = LogicFile.read(name);
    Collections.shuffle(file.queries(), new Random(1));
    try (var duck = new Duck()) {
      var check = new LogicCheck(duck);
      for (String statement : file.statements()) {
        check.execute(statement);
      }
      check.plan(file.queries().subList(0, count));
      while (!check.views.isEmpty()) {
        check.attempt(folder);
      }
      return check.outcomes;
    }
  }

  /** An input needs a key, which a view hides. */
  private void execute(String statement) throws SQLException {
    duck.execute(statement.replace(" FLOAT", " DOUBLE"));
    Matcher table = CREATE.matcher(statement.strip());
    if (table.matches()) {
      tables.add(table.group(1));
      declarations.append(
          "CREATE TABLE %1$s_rows (row_id BIGINT PRIMARY KEY, %2$s); CREATE VIEW %1$s AS SELECT %3$s FROM %1$s_rows;\n"
              .formatted(
                  table.group(1),
                  table.group(2).replace(" PRIMARY KEY", " NOT NULL"),
                  table.group(2).replaceAll("(\\w+) [^,]+", "$1")));
    }
  }

  private void plan(List<Query> queries) {
    var script = new Script(Optional.empty());
    Statement.allIn(declarations.toString()).forEach(script::add);
    for (int i = 0; i < queries.size(); i++) {
      try {
        script.add(Statement.allIn(viewOf("view" + i, queries.get(i))).get(0));
        views.put("view" + i, queries.get(i));
      } catch (Refusal e) {
        count("refused: " + e.getMessage().replaceAll("\\d+|'.*'", ""), queries.get(i));
      }
    }
  }

  private static String viewOf(String name, Query query) {
    String columns =
        IntStream.range(0, query.types().length()).mapToObj(i -> "c" + i).collect(joining(", "));
    return "CREATE MATERIALIZED VIEW %s (%s) AS %s;\n".formatted(name, columns, query.sql());
  }

  /** Settles all views, or else the one that fails the run. */
  private void attempt(Path folder) throws IOException, SQLException {
    try (var store = new SqlStore(folder)) {
      store.deploy(
          declarations
              + views.entrySet().stream()
                  .map(it -> viewOf(it.getKey(), it.getValue()))
                  .collect(joining()));
      // A third of the rows are missing, a third are there twice, and a third have another's
      // values.
      send(
          store,
          """
          DROP TABLE IF EXISTS sent_$t_rows; CREATE OR REPLACE TABLE $t_rows AS
          SELECT rowid AS row_id, * FROM $t WHERE rowid % 3 = 0
          UNION ALL SELECT -1 - rowid, * FROM $t WHERE rowid % 3 = 0
          UNION ALL SELECT rowid - 1, * FROM $t WHERE rowid % 3 = 2""");
      store.run(Mode.FULL);
      send(store, "CREATE OR REPLACE TABLE $t_rows AS SELECT rowid AS row_id, * FROM $t");
      assertThat(store.run(Mode.INCREMENTAL).mode()).isEqualTo(Mode.INCREMENTAL);
      var published = store.tables();
      for (var view : views.entrySet()) {
        compare(
            view.getValue(), published.get(view.getKey()).stream().map(Duck::valuesOf).toList());
      }
      views.clear();
    } catch (DeltaForgeException e) {
      Matcher view = VIEW.matcher(e.getMessage());
      if (!view.find()
          || !e.getMessage().matches("(?s).*(division by zero|overflow|NumberFormat).*")) {
        throw e;
      }
      count(
          "failed its run by a division by zero, an overflow or a cast",
          views.remove(view.group(1)));
    }
  }

  private void send(SqlStore store, String statement) throws SQLException {
    for (String table : tables) {
      duck.execute(statement.replace("$t", table));
      duck.send(table + "_rows", "row_id", store);
    }
  }

  private void compare(Query query, List<List<Object>> rows) throws SQLException {
    if (query.isAnsweredBy(rows)) {
      outcomes.merge("as the file", 1, Integer::sum);
      return;
    }
    List<List<Object>> ofDuck = duck.rows(query.sql());
    assertThat(query.valuesOf(rows, "rowsort"))
        .as(query.sql())
        .isEqualTo(query.valuesOf(ofDuck, "rowsort"));
    outcomes.merge(
        query.isAnsweredBy(ofDuck) ? "as the file, in another order" : "as DuckDB",
        1,
        Integer::sum);
  }

  private void count(String outcome, Query query) {
    if (outcomes.merge(outcome, 1, Integer::sum) == 1) {
      System.out.println(outcome + ": " + query.sql());
    }
  }
}
