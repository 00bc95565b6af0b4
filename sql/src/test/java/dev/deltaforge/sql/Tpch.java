package dev.deltaforge.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.io.InputStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;

/** TPC-H's tables in DuckDB, and its 22 queries as Trino's generator has them. */
final class Tpch {
  static final Map<String, String> KEYS =
      new TreeMap<>(
          Map.of(
              "region", "r_regionkey",
              "nation", "n_nationkey",
              "supplier", "s_suppkey",
              "customer", "c_custkey",
              "part", "p_partkey",
              "partsupp", "ps_partkey, ps_suppkey",
              "orders", "o_orderkey",
              "lineitem", "l_orderkey, l_linenumber"));

  private static final Map<String, String> EDITS =
      Map.of(
          "supplier", "s_nationkey = (s_nationkey + 1) % 25, s_acctbal = s_acctbal + 1",
          "customer", "c_acctbal = c_acctbal * 2, c_mktsegment = 'BUILDING'",
          "part", "p_size = p_size % 50 + 1, p_brand = 'Brand#23', p_container = 'MED BOX'",
          "partsupp", "ps_supplycost = ps_supplycost + 7.25",
          "orders", "o_orderdate = o_orderdate + 100",
          "lineitem", "l_quantity = l_quantity + 9, l_receiptdate = l_receiptdate + 9");

  final Map<String, String> queries = new LinkedHashMap<>();
  private final StringBuilder job = new StringBuilder();
  private final Duck duck;

  Tpch(Duck duck, double scale, Path folder) throws IOException, SQLException {
    this.duck = duck;
    for (String table : KEYS.keySet()) {
      load(TpchTable.getTable(table), scale, folder.resolve(table + ".tbl"));
    }
    for (int i = 1; i <= 22; i++) {
      String[] statements = textOf(i).split(";");
      for (int j = 0; j < statements.length - 1; j++) {
        duck.execute(statements[j]);
        job.append(statements[j]).append(";\n");
      }
      queries.put("q" + i, statements[statements.length - 1]);
      job.append("CREATE MATERIALIZED VIEW q%d AS %s;\n".formatted(i, queries.get("q" + i)));
    }
  }

  String job() {
    return job.toString();
  }

  /** Of each so many rows, puts one back, deletes one and edits one. */
  void change(int round, int share) throws SQLException {
    for (var edit : EDITS.entrySet()) {
      duck.execute(
          "INSERT INTO $t FROM gone_$t; CREATE OR REPLACE TABLE gone_$t AS FROM $t WHERE $h = 0; DELETE FROM $t WHERE $h = 0; UPDATE $t SET $e WHERE $h = 1"
              .replace("$t", edit.getKey())
              .replace("$e", edit.getValue())
              .replace(
                  "$h",
                  "hash(hash(%s) // 7, %d) %% %d"
                      .formatted(KEYS.get(edit.getKey()), round, share)));
    }
  }

  private void load(TpchTable<?> table, double scale, Path text) throws IOException, SQLException {
    try (Writer out = Files.newBufferedWriter(text)) {
      for (TpchEntity row : table.createGenerator(scale, 1, 1)) {
        out.append(row.toLine(), 0, row.toLine().length() - 1).append('\n');
      }
    }
    var columns = new StringJoiner(", ");
    for (TpchColumn<?> column : table.getColumns()) {
      String type =
          switch (column.getType().getBase()) {
            case DOUBLE -> "DECIMAL(15, 2)";
            case IDENTIFIER -> "BIGINT";
            default -> column.getType().getBase().name();
          };
      columns.add(column.getColumnName() + " " + type + " NOT NULL");
    }
    String name = table.getTableName();
    job.append(
        "CREATE TABLE %s (%s, PRIMARY KEY (%s));\n".formatted(name, columns, KEYS.get(name)));
    duck.execute(
        "CREATE TABLE %1$s (%2$s); CREATE TABLE gone_%1$s (%2$s); COPY %1$s FROM '%3$s' (DELIMITER '|', HEADER false)"
            .formatted(name, columns, text));
    Files.delete(text);
  }

  /** Changes only what is Trino's own way to write a literal. */
  private static String textOf(int query) throws IOException {
    try (InputStream in = TpchTable.class.getResourceAsStream("queries/q" + query + ".sql")) {
      return new String(in.readAllBytes(), UTF_8)
          .replaceAll("--.*", "")
          .replaceAll("decimal '([\\d.]+)'", "$1")
          .replaceAll("(?i)date\\(('[^']*')\\)", "date $1")
          .replace("OR REPLACE ", "")
          .strip();
    }
  }
}
