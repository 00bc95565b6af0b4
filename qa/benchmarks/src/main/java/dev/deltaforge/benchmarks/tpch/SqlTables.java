package dev.deltaforge.benchmarks.tpch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.io.InputStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;

/** All of TPC-H as a job in SQL, and in DuckDB, which writes the batches and gives the answers. */
final class SqlTables implements AutoCloseable {
  private static final Map<String, String> KEYS =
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
          "customer", "c_acctbal = c_acctbal + 100, c_mktsegment = 'BUILDING'",
          "part", "p_size = p_size % 50 + 1, p_brand = 'Brand#23', p_container = 'MED BOX'",
          "partsupp", "ps_supplycost = ps_supplycost + 7.25",
          "orders", "o_orderdate = o_orderdate + 100",
          "lineitem", "l_quantity = l_quantity + 9, l_receiptdate = l_receiptdate + 9");

  final Map<String, String> queries = new LinkedHashMap<>();
  final StringBuilder job = new StringBuilder();
  private final Connection duck = DriverManager.getConnection("jdbc:duckdb:");
  private final List<String> views = new ArrayList<>();
  private final Path folder;
  private long round;

  SqlTables(Path folder, double scale, long seed, int threads) throws IOException, SQLException {
    this.folder = Files.createDirectories(folder);
    round = seed;
    execute("SET threads = " + threads);
    for (String table : KEYS.keySet()) {
      load(TpchTable.getTable(table), scale);
    }
    for (int i = 1; i <= 22; i++) {
      List<String> statements = List.of(textOf(i).split(";"));
      for (String view : statements.subList(0, statements.size() - 1)) {
        execute(view);
        views.add(view);
        job.append(view).append(";\n");
      }
      queries.put("q" + i, statements.get(statements.size() - 1));
      job.append("CREATE MATERIALIZED VIEW q%d AS %s;\n".formatted(i, queries.get("q" + i)));
    }
  }

  /** Returns a file of each table's rows. */
  Map<String, Path> whole() {
    Map<String, Path> files = new TreeMap<>();
    KEYS.keySet().forEach(table -> files.put(table, write(table, "FROM " + table)));
    return files;
  }

  /** Returns a run of all queries over such files. */
  Runnable rerunOn(Map<String, Path> files) {
    execute("CREATE SCHEMA files; USE files");
    files.forEach((table, file) -> execute("CREATE VIEW %s AS FROM '%s'".formatted(table, file)));
    views.forEach(this::execute);
    execute("USE main");
    return () -> {
      execute("USE files");
      queries.values().forEach(this::answer);
      execute("USE main");
    };
  }

  /** Changes a share of six tables' rows: a third come back, a third go, and a third are edited. */
  Map<String, Path> change(double share) {
    Map<String, Path> files = new TreeMap<>();
    round++;
    EDITS.forEach(
        (table, edit) -> {
          String group =
              "hash(concat_ws(' ', %s, %d)) %% %d"
                  .formatted(KEYS.get(table), round, Math.round(3 / share));
          execute(
              """
              CREATE OR REPLACE TABLE batch AS SELECT *, false AS deleted FROM gone_$t;
              CREATE OR REPLACE TABLE gone_$t AS FROM $t WHERE $g = 0;
              DELETE FROM $t WHERE $g = 0;
              UPDATE $t SET $e WHERE $g = 1;
              INSERT INTO $t SELECT * EXCLUDE deleted FROM batch;
              INSERT INTO batch SELECT *, false FROM $t WHERE $g = 1 UNION ALL SELECT *, true FROM gone_$t"""
                  .replace("$t", table)
                  .replace("$e", edit)
                  .replace("$g", group));
          files.put(table, write(table + "-batch", "FROM batch"));
        });
    return files;
  }

  List<List<Object>> answer(String query) {
    try (Statement statement = duck.createStatement();
        ResultSet found = statement.executeQuery(query)) {
      List<List<Object>> rows = new ArrayList<>();
      while (found.next()) {
        List<Object> row = new ArrayList<>();
        while (row.size() < found.getMetaData().getColumnCount()) {
          row.add(found.getObject(row.size() + 1));
        }
        rows.add(row);
      }
      return rows;
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  private void load(TpchTable<?> table, double scale) throws IOException {
    String name = table.getTableName();
    Path text = folder.resolve(name + ".tbl");
    try (Writer out = Files.newBufferedWriter(text)) {
      for (TpchEntity row : table.createGenerator(scale, 1, 1)) {
        String line = row.toLine();
        out.append(line, 0, line.length() - 1).append('\n');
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
    job.append(
        "CREATE TABLE %s (%s, PRIMARY KEY (%s));\n".formatted(name, columns, KEYS.get(name)));
    execute(
        "CREATE TABLE %1$s (%2$s); CREATE TABLE gone_%1$s (%2$s); COPY %1$s FROM '%3$s' (DELIMITER '|', HEADER false)"
            .formatted(name, columns, text));
    Files.delete(text);
  }

  /** Takes a query from Trino's generator, and changes only its own way to write literals. */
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

  private Path write(String name, String rows) {
    Path file = folder.resolve(name + ".parquet");
    execute("COPY (%s) TO '%s'".formatted(rows, file));
    return file;
  }

  private void execute(String sql) {
    try (Statement statement = duck.createStatement()) {
      statement.execute(sql);
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void close() throws SQLException {
    duck.close();
  }
}
