package dev.deltaforge.postgres;

import static java.util.stream.Collectors.joining;

import dev.deltaforge.connect.sink.Sink;
import dev.deltaforge.connect.sink.SinkTable;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.util.List;
import java.util.Set;
import java.util.UUID;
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
  private static final String NEW = "\"deltaforge new\"";
  private static final String UNIQUE_VIOLATION = "23505";

  private final Database database;
  private final String name;
  private final List<Column> columns;
  private final List<Column> key;
  private final String staging;
  private final String live;
  private final String mark;

  /** Both tables' names are quoted. Those of the sink's indexes begin with {@code mark}. */
  StagedTable(Database database, SinkTable table, String staging, String live, String mark) {
    this.mark = mark;
    this.database = database;
    this.staging = staging;
    this.live = live;
    name = table.name();
    columns = Column.of(table);
    key = columns.subList(0, table.keyFields());
  }

  /** Returns the statement. Rows that are only merged need not survive a crash. */
  String createStaging(boolean isMerged) {
    // A merge must compare under the live column's collation, or it could not use the index.
    String fields =
        list(
            columns,
            it -> it.name() + " " + (key.contains(it) && !isMerged ? it.keyType() : it.type()));
    return "CREATE %s TABLE %s (%s, %s bigint, %s boolean, %s boolean); ALTER TABLE %2$s REPLICA IDENTITY FULL"
        .formatted(isMerged ? "UNLOGGED" : "", staging, fields, WRITER, DELETED, NEW);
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

  /**
   * Throws if two keys of the version are one to PostgreSQL. Either both are staged, or a new one
   * meets a live row that stays.
   */
  void refuseKeysThatMerge(boolean isWhole) {
    if (key.stream().noneMatch(Column::mergesValues)) {
      return;
    }
    planFor(isWhole);
    String keys =
        "SELECT ROW(%s)::text FROM %s s".formatted(list(key, it -> "s." + it.name()), staging);
    String query = "(%s WHERE NOT %s GROUP BY 1 HAVING count(*) > 1)".formatted(keys, DELETED);
    if (!isWhole) {
      query +=
          " UNION ALL (%1$s JOIN ONLY %2$s t ON %3$s WHERE %4$s EXCEPT %1$s WHERE %5$s)"
              .formatted(keys, live, sameHashedKey(), NEW, DELETED);
    }
    List<List<String>> found = database.run(query + " LIMIT 1");
    if (!found.isEmpty()) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "Two keys of table '%s' are both %.300s to PostgreSQL, which cannot tell 1E+2 from 100, or a nested -0.0 from 0.0. It keeps its version until the job spells such keys in one way."
              .formatted(name, found.get(0).get(0)));
    }
  }

  /** Makes the staging table fit to be the live one. */
  void complete() {
    database.run(
        "ALTER TABLE %s SET LOGGED, REPLICA IDENTITY DEFAULT, DROP %s, DROP %s, DROP %s"
            .formatted(staging, WRITER, DELETED, NEW));
    requireValues(staging);
    index(staging);
    database.run("ANALYZE " + staging);
  }

  /** Gives a live table of another layout the staged one, and its rows. */
  void reshape() {
    database.allowForRowsOf(live);
    // A table cannot be altered while it has deferred checks.
    database.run("SET CONSTRAINTS ALL IMMEDIATE");
    var table = new LiveColumns(database, live, columns, key);
    if (table.hasKey()) {
      table.alter();
      merge(/* isWhole= */ true);
    } else {
      changeKey(table);
    }
    requireValues(live);
    database.run("ANALYZE " + live);
  }

  private void changeKey(LiveColumns table) {
    table.forgetKey(mark);
    table.alter();
    boolean lackedIdentity = database.identifyRows(live);
    table.refuseIfReferredTo();
    database.run(
        "DELETE FROM ONLY %1$s; INSERT INTO %1$s (%2$s) SELECT %2$s FROM %3$s"
            .formatted(live, list(columns, Column::name), staging));
    if (lackedIdentity) {
      database.run("ALTER TABLE %s REPLICA IDENTITY DEFAULT".formatted(live));
    }
    index(live);
  }

  private void requireValues(String table) {
    List<Column> required = columns.stream().filter(it -> !it.isOptional()).toList();
    if (!required.isEmpty()) {
      database.run(
          "ALTER TABLE ONLY "
              + table
              + list(required, it -> " ALTER " + it.name() + " SET NOT NULL"));
    }
  }

  private void index(String table) {
    boolean isIndexed =
        key.isEmpty()
            || (key.stream().allMatch(Column::fitsPrimaryKey)
                && primaryKeyOf(table).isEmpty()
                && database.runUnlessTooLong(
                    "ALTER TABLE ONLY %s ADD CONSTRAINT %s PRIMARY KEY (%s)"
                        .formatted(table, newName(), list(key, Column::name))));
    if (!isIndexed) {
      indexHashes(table);
    }
    database.identifyRows(table);
  }

  private String newName() {
    return mark + "_" + UUID.randomUUID().toString().replace("-", "");
  }

  /** Returns the constraint's name with each of its columns. */
  private List<List<String>> primaryKeyOf(String table) {
    return database.run(
        """
        SELECT conname, attname FROM pg_constraint
        JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
        WHERE conrelid = to_regclass(?) AND contype = 'p'""",
        table);
  }

  /**
   * Applies the staged rows to the live table, which so keeps its views, grants and indexes.
   *
   * @param isWhole whether the keys that are not staged must go
   */
  void merge(boolean isWhole) {
    planFor(isWhole);
    String sameKey =
        fitsPrimaryKey() && !primaryKeyOf(live).isEmpty() ? sameKey() : sameHashedKey();
    if (isWhole) {
      database.allowForRowsOf(live);
    }
    if (database.runUnless(UNIQUE_VIOLATION, () -> apply(isWhole))) {
      return;
    }
    // A user's unique index is checked row by row, so values that change rows must go first.
    if (database.hasForeignKeyTo(live)) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "A unique index refuses the changes of table '%s'. Drop it, or if rows only swap their values, make it a DEFERRABLE constraint."
              .formatted(name));
    }
    database.run(
        isWhole
            ? "DELETE FROM ONLY " + live
            : "DELETE FROM ONLY %s t USING %s s WHERE %s".formatted(live, staging, sameKey));
    apply(isWhole);
  }

  private boolean fitsPrimaryKey() {
    return !key.isEmpty() && key.stream().allMatch(Column::fitsPrimaryKey);
  }

  private void apply(boolean isWhole) {
    // A user may have added a primary key on other columns, or on ones that are loosely equal.
    List<List<String>> primaryKey = primaryKeyOf(live);
    boolean seemsPlain = !primaryKey.isEmpty() && fitsPrimaryKey();
    boolean isUnique =
        seemsPlain
            && primaryKey.stream()
                .map(row -> Database.quote(row.get(1)))
                .collect(Collectors.toSet())
                .equals(key.stream().map(Column::name).collect(Collectors.toSet()));
    if (isWhole && !isUnique) {
      deleteRepeats();
    }
    boolean isPlain = seemsPlain && database.runUnlessTooLong(mergeOn(sameKey()));
    if (!isPlain) {
      if (isUnique) {
        database.allowForRowsOf(live);
        indexHashes(live);
        database.run(
            "ALTER TABLE %s DROP CONSTRAINT %s"
                .formatted(live, Database.quote(primaryKey.get(0).get(0))));
        database.identifyRows(live);
      }
      database.run(mergeOn(sameHashedKey()));
    }
    if (isWhole) {
      database.run(
          "DELETE FROM ONLY %s t WHERE NOT EXISTS (SELECT FROM %s s WHERE %s)"
              .formatted(live, staging, isPlain ? sameKey() : sameHashedKey()));
    }
  }

  /** A change must cost one lookup for each key, whatever the planner thinks of a scan. */
  private void planFor(boolean isWhole) {
    database.run(
        "SET LOCAL enable_hashjoin = %1$s; SET LOCAL enable_mergejoin = %1$s; SET LOCAL enable_seqscan = %1$s; SET LOCAL enable_nestloop = %2$s"
            .formatted(isWhole, !isWhole));
  }

  private void deleteRepeats() {
    database.run(
        """
        DELETE FROM ONLY %1$s WHERE ctid IN (SELECT place FROM
          (SELECT ctid, row_number() OVER (PARTITION BY ROW(%2$s)::text COLLATE "C") FROM ONLY %1$s)
          AS numbered (place, number) WHERE number > 1)"""
            .formatted(live, list(key, Column::name)));
  }

  /** Deletes come first, since a key that is spelled anew may match the row that it replaces. */
  private String mergeOn(String condition) {
    return """
        DELETE FROM ONLY %1$s t USING %2$s s WHERE s.%4$s AND %3$s;
        MERGE INTO ONLY %1$s t USING (SELECT * FROM %2$s WHERE NOT %4$s) s ON %3$s
        WHEN MATCHED AND NOT %5$s THEN UPDATE SET %6$s
        WHEN NOT MATCHED THEN INSERT (%7$s) VALUES (%8$s)"""
        .formatted(
            live,
            staging,
            condition,
            DELETED,
            sameText(columns),
            list(columns, it -> it.name() + " = s." + it.name()),
            list(columns, Column::name),
            list(columns, it -> "s." + it.name()));
  }

  private void indexHashes(String table) {
    database.run(
        "CREATE INDEX %s ON %s (%s)".formatted(newName(), table, list(key, it -> it.indexed(""))));
    if (key.get(0).type().equals(Column.TEXT)) {
      // For readers. A radix tree takes text of any length.
      database.run(
          "CREATE INDEX %s ON %s USING spgist (%s)".formatted(newName(), table, key.get(0).name()));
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
