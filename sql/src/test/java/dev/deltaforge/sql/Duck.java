package dev.deltaforge.sql;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;

/** DuckDB, which holds the true rows, makes batches of their changes, and gives the answers. */
final class Duck implements AutoCloseable {
  private final Connection connection = DriverManager.getConnection("jdbc:duckdb:");

  Duck() throws SQLException {
    execute(
        """
        SET autoinstall_known_extensions = false; SET autoload_known_extensions = false; SET threads = 1;
        SET integer_division = true; SET default_null_order = 'NULLS_LAST_ON_ASC_FIRST_ON_DESC'""");
  }

  void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Submits how a table has changed since the last call. */
  void send(String table, String key, SqlStore store) throws SQLException {
    Path file = store.folder.resolve("changes.jsonl");
    execute(
        """
        CREATE TABLE IF NOT EXISTS sent_$t AS FROM $t LIMIT 0;
        COPY (SELECT *, false AS deleted FROM (FROM $t EXCEPT FROM sent_$t)
              UNION ALL SELECT *, true FROM sent_$t ANTI JOIN $t USING ($k)) TO '$f' (FORMAT json, TIMESTAMPFORMAT '%Y-%m-%dT%H:%M:%S.%fZ');
        CREATE OR REPLACE TABLE sent_$t AS FROM $t"""
            .replace("$t", table)
            .replace("$k", key)
            .replace("$f", file.toString()));
    if (file.toFile().length() > 0) {
      store.submit(table, file);
    }
  }

  List<List<Object>> rows(String query) throws SQLException {
    List<List<Object>> rows = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet found = statement.executeQuery(query)) {
      while (found.next()) {
        List<Object> row = new ArrayList<>();
        while (row.size() < found.getMetaData().getColumnCount()) {
          row.add(found.getObject(row.size() + 1));
        }
        rows.add(row);
      }
    }
    return rows;
  }

  /** Returns the sorted rows of an answer, in the form of {@link #shown}. */
  List<String> answer(String query) throws SQLException {
    return rows(query).stream()
        .map(row -> row.stream().map(Duck::show).toList().toString())
        .sorted()
        .toList();
  }

  static List<String> shown(List<JsonNode> rows) {
    return rows.stream()
        .map(row -> valuesOf(row).stream().map(Duck::show).toList().toString())
        .sorted()
        .toList();
  }

  static List<Object> valuesOf(JsonNode row) {
    return row.valueStream()
        .<Object>map(it -> it.isNull() ? null : it.isNumber() ? it.decimalValue() : it.asText())
        .toList();
  }

  /** Numbers with up to six places are exact. Others come of doubles, and have ten digits. */
  private static String show(Object value) {
    if (value instanceof Number) {
      BigDecimal number = new BigDecimal(value.toString()).stripTrailingZeros();
      boolean isExact = number.scale() <= 6 && number.precision() <= 15;
      return (isExact ? number : number.round(new MathContext(10)).stripTrailingZeros())
          .toPlainString();
    }
    return value instanceof Timestamp time
        ? time.toLocalDateTime().toInstant(ZoneOffset.UTC).toString()
        : String.valueOf(value);
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
