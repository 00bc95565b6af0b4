package dev.deltaforge.benchmarks.tpch;

import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;

/**
 * TPC-H's tables in DuckDB, which writes the batches as Parquet and answers the queries.
 *
 * <p>The seed divides the orders into 1,000 groups. The build lacks the first of them, and each
 * refresh inserts the group that is lacking and deletes the next, as TPC-H's two refreshes do.
 */
final class TpchData implements AutoCloseable {
  private static final Map<String, String> COLUMNS =
      new TreeMap<>(
          Map.of(
              "lineitem",
              """
          orderkey BIGINT, partkey BIGINT, suppkey BIGINT, linenumber INT, quantity MONEY, price MONEY,
          discount MONEY, tax MONEY, returnflag TEXT, linestatus TEXT, shipdate DATE, commitdate DATE,
          receiptdate DATE, shipinstruct TEXT, shipmode TEXT""",
              "orders",
              """
          orderkey BIGINT, custkey BIGINT, status TEXT, total MONEY, orderdate DATE, priority TEXT,
          clerk TEXT, shippriority INT""",
              "customer",
              "custkey BIGINT, name TEXT, address TEXT, nationkey BIGINT, phone TEXT, balance MONEY, segment TEXT",
              "part",
              "partkey BIGINT, name TEXT, maker TEXT, brand TEXT, kind TEXT, size INT, box TEXT, price MONEY",
              "supplier",
              "suppkey BIGINT, name TEXT, address TEXT, nationkey BIGINT, phone TEXT, balance MONEY",
              "partsupp",
              "partkey BIGINT, suppkey BIGINT, available INT, cost MONEY"));

  private static final List<String> REFRESHED = List.of("lineitem", "orders");

  private final Connection duck = DriverManager.getConnection("jdbc:duckdb:");
  private final Path folder;
  private final String group;
  private int lacking;

  TpchData(Path folder, double scale, long seed) throws IOException, SQLException {
    this.folder = Files.createDirectories(folder);
    group = "hash(orderkey, " + seed + ") % 1000";
    execute("CREATE TYPE MONEY AS DECIMAL(15, 2)");
    for (String table : COLUMNS.keySet()) {
      Path text = folder.resolve(table + ".tbl");
      try (Writer out = Files.newBufferedWriter(text)) {
        for (TpchEntity row : TpchTable.getTable(table).createGenerator(scale, 1, 1)) {
          out.append(row.toLine()).append('\n');
        }
      }
      execute(
          "CREATE TABLE all_%s (%s, remark TEXT, nothing_more TEXT)"
              .formatted(table, COLUMNS.get(table)));
      execute("COPY all_%s FROM '%s' (DELIMITER '|', HEADER false)".formatted(table, text));
      Files.delete(text);
    }
  }

  /** Returns the files of the first load by input. Until a refresh, the queries read those. */
  Map<String, List<Path>> build() {
    Map<String, List<Path>> files = new TreeMap<>();
    for (String table : COLUMNS.keySet()) {
      Path file = write(table, currentRows(table));
      execute("CREATE VIEW %s AS FROM '%s'".formatted(table, file));
      files.put(table, List.of(file));
    }
    return files;
  }

  /** Returns the files of the next refresh by input. */
  Map<String, List<Path>> refresh() {
    Map<String, List<Path>> files = new TreeMap<>();
    lacking++;
    for (String table : REFRESHED) {
      String rows =
          "SELECT *, %2$s = %3$d AS deleted FROM all_%1$s WHERE %2$s IN (%3$d - 1, %3$d)"
              .formatted(table, group, lacking);
      files.put(table, List.of(write(table + "-" + lacking, rows)));
      execute("CREATE OR REPLACE VIEW %s AS %s".formatted(table, currentRows(table)));
    }
    return files;
  }

  /** Returns the sorted rows of a query's answer, with a bar between values. */
  List<String> answer(TpchQuery query) {
    try (Statement statement = duck.createStatement();
        ResultSet found = statement.executeQuery(query.sql)) {
      List<String> rows = new ArrayList<>();
      while (found.next()) {
        StringJoiner row = new StringJoiner("|");
        for (int i = 1; i <= found.getMetaData().getColumnCount(); i++) {
          row.add(found.getString(i));
        }
        rows.add(row.toString());
      }
      return rows.stream().sorted().toList();
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  private String currentRows(String table) {
    return "FROM all_"
        + table
        + (REFRESHED.contains(table) ? " WHERE " + group + " <> " + lacking : "");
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
