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

  /** Deletes all rows, and the indexes whose names begin with the sink's {@code mark}. */
  void forgetKey(String mark) {
    if (database.hasForeignKeyTo(live)) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "All rows of %s must be replaced, and a foreign key refers to them. Nothing has changed. Drop that constraint."
              .formatted(live));
    }
    database.run("DELETE FROM " + live);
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
   * Leaves the wanted columns, of which new ones are null. A column that fills itself is a user's,
   * and stays too. PostgreSQL refuses to drop one that a view or a policy uses.
   */
  void alter() {
    List<String> changes = new ArrayList<>();
    Set<String> kept = new HashSet<>();
    for (List<String> found :
        database.run(
            """
            SELECT attname, atttypid::regtype, (atthasdef OR attidentity <> '')::text FROM pg_attribute
            WHERE attrelid = to_regclass(?) AND attnum > 0 AND NOT attisdropped ORDER BY attnum DESC""",
            live)) {
      String name = Database.quote(found.get(0));
      if (columns.stream().map(Column::declaration).anyMatch(declarationOf(found)::equals)) {
        kept.add(name);
        if (columns.stream().anyMatch(it -> it.name().equals(name) && it.isOptional())) {
          changes.add("ALTER " + name + " DROP NOT NULL");
        }
      } else if (!Boolean.parseBoolean(found.get(2))
          || columns.stream().map(Column::name).anyMatch(name::equals)) {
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

  private static String declarationOf(List<String> found) {
    return Database.quote(found.get(0)) + " " + found.get(1);
  }
}
