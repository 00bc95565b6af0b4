package dev.deltaforge.postgres;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Gives a live table other columns in place. So it keeps its users' grants, policies, indexes and
 * triggers, and older snapshots keep their rows, which a table that is rewritten would hide.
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

  /** Returns whether the rows have a user's column, and can be found by the wanted key. */
  boolean hasRowsToKeep() {
    List<Found> found = found();
    return !found.stream().allMatch(Found::isSinks)
        && key.stream()
            .allMatch(
                it -> found.stream().map(Found::declaration).anyMatch(it.declaration()::equals));
  }

  void deleteRows() {
    if (database.hasForeignKeyTo(live)) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "All rows of %s must be replaced, and a foreign key refers to them. Nothing has changed. Drop that constraint."
              .formatted(live));
    }
    database.run("DELETE FROM " + live);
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
   * Leaves the wanted columns, of which new ones are null. A user's columns stay too. PostgreSQL
   * refuses to drop one that a view or a policy uses.
   */
  void alter() {
    List<String> changes = new ArrayList<>();
    Set<String> kept = new HashSet<>();
    for (Found found : found()) {
      String name = found.name();
      if (found.isUsers() && columns.stream().map(Column::name).anyMatch(name::equals)) {
        refuseIfFilled(name);
      }
      if (columns.stream().map(Column::declaration).anyMatch(found.declaration()::equals)) {
        kept.add(name);
        if (columns.stream().anyMatch(it -> it.name().equals(name) && it.isOptional())) {
          changes.add("ALTER " + name + " DROP NOT NULL");
        }
      } else if (found.isSinks() || columns.stream().map(Column::name).anyMatch(name::equals)) {
        changes.add("DROP " + name);
      }
    }
    columns.stream()
        .filter(it -> !kept.contains(it.name()))
        .forEach(
            it ->
                changes.add("ADD " + (key.contains(it) ? it.keyDeclaration() : it.declaration())));
    if (!changes.isEmpty()) {
      database.run("ALTER TABLE " + live + " " + String.join(", ", changes));
    }
  }

  private void refuseIfFilled(String name) {
    if (!database
        .run("SELECT 1 FROM %s WHERE NOT %s IS NULL LIMIT 1".formatted(live, name))
        .isEmpty()) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "%s has a column %s that this sink did not make, and the job now has such a field. Nothing has changed. Rename or drop that column."
              .formatted(live, name));
    }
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
            SELECT attname, atttypid::regtype,
              coalesce(attnum = ANY (conkey), attnotnull AND NOT atthasdef AND attidentity = '')::text,
              (attnum <> ALL (conkey))::text
            FROM pg_attribute LEFT JOIN pg_constraint ON conrelid = attrelid AND conname = ?
            WHERE attrelid = to_regclass(?) AND attnum > 0 AND NOT attisdropped ORDER BY attnum DESC""",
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
