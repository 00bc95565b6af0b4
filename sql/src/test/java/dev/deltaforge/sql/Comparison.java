package dev.deltaforge.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.protocol.Mode;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.assertj.core.api.SoftAssertions;

/** Keeps queries equal to DuckDB's while three small tables, full of nulls and ties, change. */
final class Comparison {
  static final String TABLES =
      """
      CREATE TABLE t (id BIGINT PRIMARY KEY, k BIGINT, a BIGINT);
      CREATE TABLE s (k BIGINT, id BIGINT, b BIGINT NOT NULL, PRIMARY KEY (id));
      CREATE TABLE u (id BIGINT PRIMARY KEY, k BIGINT, m DECIMAL(9, 2), f DOUBLE, w VARCHAR, d DATE, ts TIMESTAMP, ok BOOLEAN);
      """;

  private static final String SMALL = "NULL|0|1|2|3|4";
  private static final List<String> VALUES_OF_U =
      List.of(
          SMALL,
          "NULL|0|1|1.5|-2.25|10.05|100|3",
          "NULL|0|'-0.0'|1|1.5|-2.5|0.125|1024",
          "NULL|''|'a'|'ab'|'Ab c'|' a,b,c '|'a%b'|'é😀z'|'\uFFFD'|'12'",
          "NULL|'2024-02-29'|'2027-01-31'|'2026-12-31'|'1969-07-20'",
          "NULL|'2024-02-29 23:59:59'|'2027-01-03 00:00:00'|'1969-07-20 20:17:40'",
          "NULL|true|false");

  /** The last steps empty each table in turn, and fill them again. */
  private static final int STEPS = 7;

  private Comparison() {}

  /** A query may be followed by "-- DuckDB:" and what that needs instead. */
  static void check(List<String> queries, long seed, Path folder) throws IOException, SQLException {
    var random = new Random(seed);
    var softly = new SoftAssertions();
    try (var store = new SqlStore(folder);
        var duck = new Duck()) {
      StringBuilder sql = new StringBuilder(TABLES);
      for (int i = 0; i < queries.size(); i++) {
        sql.append("CREATE MATERIALIZED VIEW v%d AS %s\n;\n".formatted(i, queries.get(i)));
      }
      store.deploy(sql.toString());
      duck.execute(TABLES);
      for (int step = 0; step < STEPS && softly.wasSuccess(); step++) {
        change(duck, "t", List.of(SMALL, SMALL), step == 3 || step == 5, random);
        change(duck, "s", List.of(SMALL, "0|1|2|3"), step == 4 || step == 5, random);
        change(duck, "u", VALUES_OF_U, step == 5, random);
        for (String table : List.of("t", "s", "u")) {
          duck.send(table, "id", store);
        }
        assertThat(store.run(Mode.INCREMENTAL).mode())
            .isEqualTo(step == 0 ? Mode.FULL : Mode.INCREMENTAL);
        var tables = store.tables();
        for (int i = 0; i < queries.size(); i++) {
          softly
              .assertThat(Duck.shown(tables.get("v" + i)))
              .as("seed %d, step %d: %s", seed, step, queries.get(i))
              .isEqualTo(duck.answer(queries.get(i).replaceFirst("(?s).*-- DuckDB:", "")));
        }
      }
    }
    softly.assertAll();
  }

  private static void change(
      Duck duck, String table, List<String> columns, boolean empties, Random random)
      throws SQLException {
    for (int id = 0; id < 12; id++) {
      int choice = empties ? 0 : random.nextInt(5);
      if (choice < 4) {
        duck.execute("DELETE FROM %s WHERE id = %d".formatted(table, id));
      }
      if (choice > 0 && choice < 4) {
        List<String> values = new ArrayList<>();
        for (String column : columns) {
          String[] all = column.split("\\|", -1);
          values.add(all[random.nextInt(all.length)]);
        }
        values.add(table.equals("s") ? 1 : 0, Integer.toString(id));
        duck.execute("INSERT INTO %s VALUES (%s)".formatted(table, String.join(", ", values)));
      }
    }
  }
}
