package dev.deltaforge.postgres;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Gives a live table other columns in place. So it keeps its users' grants, policies, indexes and
 * triggers, and older snapshots keep their rows.
 *
 * @param live quoted
 */
record LiveColumns(Database database, String live, List<Column> columns, List<Column> key) {
  /** A column that the table has now, with its quoted name. Who made it may be unknown. */
  private record Found(String name, String declaration, boolean isSinks, boolean isUsers) {}

  /** Returns whether the table's primary key is the wanted key, with the wanted types. */
  boolean hasKey() {
    return !key.isEmpty()
        && key.stream().allMatch(Column::fitsPrimaryKey)
        && database
            .run(
                """
                SELECT attname, atttypid::regtype FROM pg_constraint
                JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
                WHERE conrelid = to_regclass(?) AND contype = 'p' ORDER BY array_position(conkey, attnum)""",
                live)
            .stream()
            .map(LiveColumns::declarationOf)
            .toList()
            .equals(key.stream().map(Column::declaration).toList());
  }

  /** A user's values would go with any row that the job deletes. A generated column has none. */
  void refuseForeign() {
    List<String> foreign =
        found().stream()
            .filter(it -> it.isUsers() || (!it.isSinks() && !isWanted(it)))
            .map(Found::name)
            .filter(
                it ->
                    database.storedColumns(live).contains(it)
                        || columns.stream().map(Column::name).anyMatch(it::equals))
            .toList();
    if (!foreign.isEmpty()) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "%s has columns that this sink did not make: %s. Nothing has changed. Move their values to a table of your own, which a view can join by key, and drop them."
              .formatted(live, String.join(", ", foreign)));
    }
  }

  /**
   * A column of another type could round the job's values. The sink does not change the type, since
   * open snapshots find no rows in a table that PostgreSQL has rewritten.
   */
  void refuseOtherTypes() {
    List<Column> retyped = retyped(found());
    if (!retyped.isEmpty()) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "The column %1$s of %2$s is not of the job's type, %3$s, and could cut its values. Nothing has changed. Drop the table, or run: ALTER TABLE %2$s ALTER %1$s TYPE %3$s USING %1$s::text::%3$s"
              .formatted(retyped.get(0).name(), live, retyped.get(0).type()));
    }
  }

  /** No step would change or delete a row that lies in a child or a partition. */
  void refuseChildren() {
    String query =
        """
        SELECT 1 FROM pg_class WHERE oid = to_regclass(?)
          AND (relkind = 'p' OR oid IN (SELECT inhparent FROM pg_inherits))""";
    if (database.value(query, live).isPresent()) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "%s is partitioned, or another table inherits from it, and the sink keeps only plain tables. Nothing has changed. Detach the other with NO INHERIT, or drop this one, and the sink loads a new one."
              .formatted(live));
    }
  }

  void refuseIfReferredTo() {
    if (database.hasForeignKeyTo(live)) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "All rows of %s must be replaced, and a foreign key refers to them. Nothing has changed. Drop that constraint."
              .formatted(live));
    }
  }

  /** Drops the indexes whose names begin with the sink's {@code mark}. */
  void forgetKey(String mark) {
    for (List<String> index :
        database.run(
            """
            SELECT relname, indisprimary::text FROM pg_index JOIN pg_class c ON c.oid = indexrelid
            WHERE indrelid = to_regclass(?) AND starts_with(relname, ?)""",
            live,
            mark)) {
      database.run(
          Boolean.parseBoolean(index.get(1))
              ? "ALTER TABLE %s DROP CONSTRAINT %s".formatted(live, Database.quote(index.get(0)))
              : "DROP INDEX " + database.table(index.get(0)));
    }
  }

  /**
   * Leaves the wanted columns, and generated ones. PostgreSQL refuses to drop one that a view or a
   * policy uses.
   */
  void alter() {
    List<Found> found = found();
    List<String> dropped = dropped(found).toList();
    refuseToErase(dropped);
    List<String> changes = new ArrayList<>();
    dropped.forEach(it -> changes.add("DROP " + it));
    for (Column column : columns) {
      if (!isIn(found, column)) {
        changes.add(
            "ADD %s %s"
                .formatted(column.name(), key.contains(column) ? column.keyType() : column.type()));
      } else if (column.isOptional()) {
        changes.add("ALTER " + column.name() + " DROP NOT NULL");
      }
    }
    if (!changes.isEmpty()) {
      database.run("ALTER TABLE " + live + " " + String.join(", ", changes));
    }
  }

  /** A table that stores the row type, at any depth of other types, loses a dropped column too. */
  private void refuseToErase(List<String> dropped) {
    String holder =
        """
        WITH RECURSIVE uses (type, holder) AS (
          SELECT reltype, NULL::oid FROM pg_class WHERE oid = to_regclass(?)
          UNION SELECT CASE WHEN classid = 'pg_type'::regclass THEN objid ELSE c.reltype END, c.oid
          FROM uses JOIN pg_depend ON refclassid = 'pg_type'::regclass AND refobjid = type
          LEFT JOIN pg_class c ON classid = c.tableoid AND objid = c.oid)
        SELECT oid::regclass FROM uses JOIN pg_class ON oid = holder WHERE relkind IN ('r', 'm')""";
    Optional<String> found = dropped.isEmpty() ? Optional.empty() : database.value(holder, live);
    if (found.isPresent()) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "The job has dropped %s of %s, which would erase those values in %s too. Nothing has changed. Keep whole rows as jsonb there."
              .formatted(String.join(", ", dropped), live, found.get()));
    }
  }

  private Stream<String> dropped(List<Found> found) {
    return found.stream().filter(it -> it.isSinks() && !isWanted(it)).map(Found::name);
  }

  private boolean isWanted(Found found) {
    return columns.stream().map(Column::name).anyMatch(found.name()::equals);
  }

  private static boolean isIn(List<Found> found, Column column) {
    return found.stream().map(Found::name).anyMatch(column.name()::equals);
  }

  private List<Column> retyped(List<Found> found) {
    List<String> declarations = found.stream().map(Found::declaration).toList();
    return columns.stream()
        .filter(it -> isIn(found, it) && !declarations.contains(it.declaration()))
        .toList();
  }

  /**
   * The stamp's constraint names the sink's columns. If fields change in the first step after
   * format 6, it names none, and only a column that each insert must fill is known to be the
   * sink's.
   */
  private List<Found> found() {
    return database
        .run(
            """
            SELECT attname, format_type(atttypid, atttypmod),
              coalesce(attnum = ANY (conkey), attnotnull AND NOT atthasdef AND attidentity = '')::text,
              (attnum <> ALL (conkey))::text
            FROM pg_attribute LEFT JOIN pg_constraint ON conrelid = attrelid AND conname = ?
            WHERE attrelid = to_regclass(?) AND attnum > 0 AND NOT attisdropped ORDER BY attnum""",
            PostgresSink.STAMP,
            live)
        .stream()
        .map(
            it ->
                new Found(
                    Database.quote(it.get(0)),
                    declarationOf(it),
                    Boolean.parseBoolean(it.get(2)),
                    Boolean.parseBoolean(it.get(3))))
        .toList();
  }

  private static String declarationOf(List<String> found) {
    return Database.quote(found.get(0)) + " " + found.get(1);
  }
}
