package dev.deltaforge.postgres;

import static java.util.stream.Collectors.joining;

import dev.deltaforge.connect.sink.Sink;
import dev.deltaforge.connect.sink.SinkTable;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The statements that turn a staging table into the live one, or merge it into that.
 *
 * <p>The key is the primary key if it can be. One that may be null, or turns out too long for an
 * index, as a URL can, gets an index on its hashes instead.
 */
final class StagedTable {
  private static final String WRITER = "\"deltaforge writer\"";
  private static final String DELETED = "\"deltaforge deleted\"";

  private final Database database;
  private final List<Column> columns;
  private final List<Column> key;
  private final String staging;
  private final String live;

  /** Both names are quoted. */
  StagedTable(Database database, SinkTable table, String staging, String live) {
    this.database = database;
    this.staging = staging;
    this.live = live;
    columns = Column.of(table);
    key = columns.subList(0, table.keyFields());
  }

  /** Returns the statement. Rows that are only merged need not survive a crash. */
  String createStaging(boolean isMerged) {
    // Bytes compare much faster than words of a language do.
    String fields =
        list(
            columns,
            it ->
                it.name()
                    + " "
                    + it.type()
                    + (key.contains(it) && it.type().equals(Column.TEXT) ? " COLLATE \"C\"" : ""));
    return "CREATE %s TABLE %s (%s, %s bigint, %s boolean)"
        .formatted(isMerged ? "UNLOGGED" : "", staging, fields, WRITER, DELETED);
  }

  /** Removes the rows of writers that do not count, and checks that the others are all there. */
  void keepOnly(List<Sink.Receipt> receipts) {
    database.run("LOCK TABLE " + staging);
    Set<String> counted = receipts.stream().map(Sink.Receipt::note).collect(Collectors.toSet());
    long staged = 0;
    for (List<String> writer :
        database.run("SELECT %s, count(*) FROM %s GROUP BY 1".formatted(WRITER, staging))) {
      if (counted.contains(writer.get(0))) {
        staged += Long.parseLong(writer.get(1));
      } else {
        database.run(
            "DELETE FROM %s WHERE %s = (SELECT ?::bigint)".formatted(staging, WRITER),
            writer.get(0));
      }
    }
    if (staged != receipts.stream().mapToLong(Sink.Receipt::changes).sum()) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          "PostgreSQL has lost rows that were staged for %s, as it does in a crash. They will be sent again."
              .formatted(live));
    }
  }

  /** Makes the staging table fit to take the live one's place. */
  void complete() {
    String required =
        columns.stream()
            .filter(it -> !it.isOptional())
            .map(it -> ", ALTER " + it.name() + " SET NOT NULL")
            .collect(joining());
    database.run(
        "ALTER TABLE %s SET LOGGED, DROP %s, DROP %s%s"
            .formatted(staging, WRITER, DELETED, required));
    boolean isIndexed =
        key.isEmpty()
            || (key.stream().allMatch(Column::fitsPrimaryKey)
                && database.runUnlessTooLong(
                    "ALTER TABLE %s ADD PRIMARY KEY (%s)"
                        .formatted(staging, list(key, Column::name))));
    if (!isIndexed) {
      indexHashes(staging);
    }
    database.run("ANALYZE " + staging);
  }

  /**
   * Applies the staged rows to the live table, which so keeps its views, grants and indexes.
   *
   * @param isWhole whether the keys that are not staged must go
   */
  void merge(boolean isWhole) {
    // A change must cost one lookup for each key, whatever the planner thinks of a scan.
    database.run(
        "SET LOCAL enable_hashjoin = %1$s; SET LOCAL enable_mergejoin = %1$s; SET LOCAL enable_seqscan = %1$s; SET LOCAL enable_nestloop = %2$s"
            .formatted(isWhole, !isWhole));
    Optional<String> primaryKey =
        database.value(
            "SELECT conname FROM pg_constraint WHERE conrelid = to_regclass(?) AND contype = 'p'",
            live);
    boolean isPlain = primaryKey.isPresent() && database.runUnlessTooLong(mergeOn(sameKey()));
    if (!isPlain) {
      if (primaryKey.isPresent()) {
        database.run(
            "ALTER TABLE %s DROP CONSTRAINT %s".formatted(live, Database.quote(primaryKey.get())));
        indexHashes(live);
      }
      database.run(mergeOn(sameHashedKey()));
    }
    if (isWhole) {
      database.run(
          "DELETE FROM %s t WHERE NOT EXISTS (SELECT FROM %s s WHERE %s)"
              .formatted(live, staging, isPlain ? sameKey() : sameHashedKey()));
    }
  }

  private String mergeOn(String condition) {
    return """
        MERGE INTO %s t USING %s s ON %s
        WHEN MATCHED AND s.%s THEN DELETE
        WHEN MATCHED AND NOT %s THEN UPDATE SET %s
        WHEN NOT MATCHED AND NOT s.%s THEN INSERT (%s) VALUES (%s)"""
        .formatted(
            live,
            staging,
            condition,
            DELETED,
            sameText(columns),
            list(columns, it -> it.name() + " = s." + it.name()),
            DELETED,
            list(columns, Column::name),
            list(columns, it -> "s." + it.name()));
  }

  private void indexHashes(String table) {
    database.run("CREATE INDEX ON %s (%s)".formatted(table, list(key, it -> it.indexed(""))));
    if (key.get(0).type().equals(Column.TEXT)) {
      // For readers. A radix tree takes text of any length.
      database.run("CREATE INDEX ON %s USING spgist (%s)".formatted(table, key.get(0).name()));
    }
  }

  private String sameKey() {
    return equal(key, (column, table) -> table + column.name(), "");
  }

  private String sameHashedKey() {
    return key.isEmpty() ? "true" : equal(key, Column::indexed, "") + " AND " + sameText(key);
  }

  private static String sameText(List<Column> columns) {
    return equal(columns, (column, table) -> table + column.name(), "::text");
  }

  /** Compares a live row {@code t} with a staged row {@code s}. */
  private static String equal(
      List<Column> columns, BiFunction<Column, String, String> value, String cast) {
    return "(ROW(%s)%s = ROW(%s)%s)"
        .formatted(
            list(columns, it -> value.apply(it, "t.")),
            cast,
            list(columns, it -> value.apply(it, "s.")),
            cast);
  }

  private static String list(List<Column> columns, Function<Column, String> sql) {
    return columns.stream().map(sql).collect(joining(", "));
  }
}
