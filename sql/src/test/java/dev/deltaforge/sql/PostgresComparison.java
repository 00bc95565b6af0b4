package dev.deltaforge.sql;

import static java.util.stream.Collectors.joining;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.protocol.Mode;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Gives PostgreSQL and a job the same text, and compares them after a load and two changes. */
final class PostgresComparison {
  static final String TABLES =
      """
      CREATE TABLE orders (id BIGINT PRIMARY KEY, customer INT, city TEXT, qty INT, cents BIGINT,
        amount DECIMAL(9, 2), weight DOUBLE PRECISION, due DATE, ts TIMESTAMP, paid BOOLEAN);
      CREATE TABLE customers (customer INT PRIMARY KEY, city TEXT, name TEXT, age INT, since DATE);
      CREATE TABLE shops (id BIGINT PRIMARY KEY, city TEXT, staff INT NOT NULL, rent DECIMAL(7, 1));
      """;

  private static final String CITIES = "NULL|'Oslo'|'Rome'|'oslo'|'Bern'|'Lima'";
  private static final String DATES = "NULL|'2024-02-29'|'2027-01-31'|'2026-12-31'|'2027-01-05'";

  /** The values of each table's columns after its key. */
  private static final List<List<String>> VALUES =
      List.of(
          List.of(
              "orders",
              "NULL|1|2|3|4|9",
              CITIES,
              "NULL|0|1|2|3|9|10",
              "NULL|0|5|150|-75|2027",
              "NULL|0|0.3|1.5|-2.25|10.05|95|120",
              "NULL|0|1|1.25|-2.75|0.125|1024",
              DATES,
              "NULL|'2024-02-29 23:59:59'|'2027-01-05 00:00:00'|'2027-01-31 11:30:00.25'|'1969-07-20 20:17:40'",
              "NULL|true|false"),
          List.of(
              "customers",
              CITIES,
              "NULL|''|'Ann'|' a,b '|'a_b'|'a%b'|'12'",
              "NULL|2|9|10|41",
              DATES),
          List.of("shops", CITIES, "0|1|2|3|10", "NULL|0|2.5|9|100.1"));

  final List<String> right = new ArrayList<>();
  final List<String> refused = new ArrayList<>();

  /** Also those that fail their run. */
  final List<String> wrong = new ArrayList<>();

  /** PostgreSQL refuses these, or fails on their rows. */
  final List<String> unsound = new ArrayList<>();

  private final Map<String, View> views = new LinkedHashMap<>();
  private final List<List<String>> batches = new ArrayList<>();

  private record View(String query, String statement, List<List<String>> answers) {}

  PostgresComparison(Postgres postgres, List<String> queries, long seed, Path folder)
      throws IOException, SQLException {
    postgres.rows("DROP TABLE IF EXISTS orders, customers, shops;" + TABLES);
    for (String query : queries) {
      String name = "view" + (views.size() + unsound.size());
      try {
        String columns =
            IntStream.range(0, postgres.columnsOf(query))
                .mapToObj(i -> "c" + i)
                .collect(joining(", "));
        String statement =
            "CREATE MATERIALIZED VIEW %s (%s) AS %s\n;".formatted(name, columns, query);
        views.put(name, new View(query, statement, new ArrayList<>()));
      } catch (SQLException e) {
        unsound.add(query + "\n  " + e.getMessage());
      }
    }
    var random = new Random(seed);
    while (batches.size() < 3) {
      change(postgres, random);
      views.values().removeIf(it -> !answer(postgres, it));
    }
    var script = new Script(Optional.empty());
    Statement.allIn(TABLES).forEach(script::add);
    views.values().removeIf(it -> !accepts(script, it));
    while (!views.isEmpty()) {
      attempt(folder);
    }
  }

  private void change(Postgres postgres, Random random) throws SQLException {
    List<String> lines = new ArrayList<>();
    for (List<String> values : VALUES) {
      String table = values.get(0);
      String key = table.equals("customers") ? "customer" : "id";
      var batch = new StringBuilder();
      for (int id = 0; id < (table.equals("orders") ? 14 : 6); id++) {
        int choice = random.nextInt(batches.isEmpty() ? 5 : 8);
        if (choice < 5) {
          postgres.rows("DELETE FROM %s WHERE %s = %d".formatted(table, key, id));
        }
        if (choice == 0) {
          batch.append("{\"%s\":%d,\"deleted\":true}\n".formatted(key, id));
        } else if (choice < 5) {
          String row =
              values.stream()
                  .skip(1)
                  .map(it -> it.split("\\|", -1))
                  .map(it -> it[random.nextInt(it.length)])
                  .collect(joining(", "));
          String insert = "INSERT INTO %1$s VALUES (%2$d, %3$s) RETURNING row_to_json(%1$s)::TEXT";
          String json = (String) postgres.rows(insert.formatted(table, id, row)).get(0).get(0);
          batch.append(json.replaceAll("(T[\\d:.]+)\"", "$1Z\"")).append('\n');
        }
      }
      lines.add(batch.toString());
    }
    batches.add(lines);
  }

  private boolean answer(Postgres postgres, View view) {
    try {
      return view.answers.add(shown(postgres.rows(view.query)));
    } catch (SQLException e) {
      unsound.add(view.query + "\n  " + e.getMessage());
      return false;
    }
  }

  private boolean accepts(Script script, View view) {
    try {
      script.add(Statement.allIn(view.statement).get(0));
      return true;
    } catch (Refusal e) {
      refused.add(view.query + "\n  " + e.getMessage());
      return false;
    }
  }

  /** Settles all views, or else the one that fails the run. */
  private void attempt(Path folder) throws IOException {
    try (var store = new SqlStore(folder)) {
      store.deploy(TABLES + views.values().stream().map(View::statement).collect(joining()));
      for (int step = 0; step < batches.size(); step++) {
        for (int i = 0; i < VALUES.size(); i++) {
          if (!batches.get(step).get(i).isEmpty()) {
            store.submit(VALUES.get(i).get(0), batches.get(step).get(i));
          }
        }
        store.run(Mode.INCREMENTAL);
        var tables = store.tables();
        for (String name : List.copyOf(views.keySet())) {
          List<String> own = shown(tables.get(name).stream().map(Duck::valuesOf).toList());
          List<String> expected = views.get(name).answers.get(step);
          if (!own.equals(expected)) {
            String problem = "%s\n  has %s\n  and lacks %s";
            wrong.add(
                problem.formatted(
                    views.remove(name).query, without(own, expected), without(expected, own)));
          }
        }
      }
      views.values().forEach(it -> right.add(it.query));
      views.clear();
    } catch (DeltaForgeException e) {
      Matcher name = Pattern.compile("view\\d+").matcher(e.getMessage());
      if (!name.find() || !views.containsKey(name.group())) {
        throw e;
      }
      wrong.add(views.remove(name.group()).query + "\n  " + e.getMessage());
    }
  }

  private static List<String> without(List<String> rows, List<String> others) {
    List<String> rest = new ArrayList<>(rows);
    others.forEach(rest::remove);
    return rest;
  }

  private static List<String> shown(List<List<Object>> rows) {
    return rows.stream()
        .map(row -> row.stream().map(PostgresComparison::show).toList().toString())
        .sorted()
        .toList();
  }

  /** Our quotients and means are doubles, and a date plus an interval stays a date. */
  private static String show(Object value) {
    if (value instanceof Number) {
      return new BigDecimal(value.toString())
          .round(new MathContext(14))
          .setScale(7, RoundingMode.HALF_UP)
          .round(new MathContext(12))
          .stripTrailingZeros()
          .toPlainString();
    }
    return String.valueOf(value).replace("T00:00:00Z", "");
  }

  @Override
  public String toString() {
    return "%d right, %d refused, %d wrong, and %d that PostgreSQL does not answer"
        .formatted(right.size(), refused.size(), wrong.size(), unsound.size());
  }
}
