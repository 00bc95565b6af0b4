package dev.deltaforge.postgres;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Gives a live table other columns in place. So it keeps its users' grants, policies, indexes and
 * triggers, and older snapshots keep their rows.
 *
 * @param live quoted
 */
record LiveColumns(Database database, String live, List<Column> columns, List<Column> key) {
  /** A table has 1,600 numbers for its columns, and never uses a dropped one's again. */
  private static final int MOST_NUMBERS_FOR_MOVES = 800;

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

  /** Returns whether {@link #alter} may need a {@link Rewrite}. */
  boolean mayRewrite() {
    List<Found> found = found();
    return !retyped(found).isEmpty() || !misplaced(found).isEmpty();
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

  /** PostgreSQL would round the job's values to fit a type such as {@code numeric(9, 2)}. */
  void refuseOtherTypes() {
    List<Column> retyped = retyped(found());
    if (!retyped.isEmpty()) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "Somebody has changed the type of %s in %s, which could cut its values. Nothing has changed. Make it %s again, or drop the table."
              .formatted(retyped.get(0).name(), live, retyped.get(0).type()));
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
   * Leaves the wanted columns, and generated ones. PostgreSQL refuses to drop or retype one that a
   * view or a policy uses.
   */
  void alter(Rewrite rewrite) {
    List<Found> found = found();
    List<Column> retyped = retyped(found);
    List<String> dependents = new DependentTables(database, live).all();
    refuseToErase(
        Stream.concat(dropped(found), retyped.stream().map(Column::name)).toList(), dependents);
    List<Column> moved =
        dependents.isEmpty() && canMove(misplaced(found)) ? misplaced(found) : List.of();
    if (retyped.isEmpty() && moved.isEmpty()) {
      change(found, moved);
    } else {
      refuseIfReferredTo();
      List<String> indexes = new ArrayList<>(indexesOn(moved.stream().map(Column::name)));
      indexes.removeAll(indexesOn(dropped(found)));
      rewrite.run(retyped, () -> change(found, moved));
      indexes.forEach(database::runVerbatim);
    }
  }

  private void refuseToErase(List<String> names, List<String> dependents) {
    if (!names.isEmpty() && !dependents.isEmpty()) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "The job has dropped or retyped %s of %s, which would erase those values in %s too. Nothing has changed. Detach a table that inherits with NO INHERIT, and keep whole rows as jsonb."
              .formatted(String.join(", ", names), live, String.join(", ", dependents)));
    }
  }

  private void change(List<Found> found, List<Column> moved) {
    List<String> changes = new ArrayList<>();
    dropped(found).forEach(it -> changes.add("DROP " + it));
    moved.forEach(it -> changes.add("DROP " + it.name()));
    for (Column column : columns) {
      String type = key.contains(column) ? column.keyType() : column.type();
      if (!isIn(found, column) || moved.contains(column)) {
        changes.add("ADD " + column.name() + " " + type);
        continue;
      }
      if (retyped(found).contains(column)) {
        changes.add("ALTER %s TYPE %s USING NULL".formatted(column.name(), type));
      }
      if (column.isOptional()) {
        changes.add("ALTER " + column.name() + " DROP NOT NULL");
      }
    }
    if (!changes.isEmpty()) {
      database.run("ALTER TABLE " + live + " " + String.join(", ", changes));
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

  /** A column can only be added at the end. So these must be added again, for the job's order. */
  private List<Column> misplaced(List<Found> found) {
    int inPlace = 0;
    for (Found it : found) {
      if (inPlace < columns.size() && it.name().equals(columns.get(inPlace).name())) {
        inPlace++;
      }
    }
    return columns.stream().skip(inPlace).filter(it -> isIn(found, it)).toList();
  }

  /** Returns whether nothing but plain indexes would go with these columns, or keep them. */
  private boolean canMove(List<Column> misplaced) {
    String isHeld =
        """
        SELECT 1 FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
        WHERE attrelid = to_regclass(?) AND attname = (parse_ident(?))[1] AND (
          attacl IS NOT NULL OR attoptions IS NOT NULL OR attstattarget >= 0 OR attstorage <> typstorage
          OR attcompression <> '' OR attcollation NOT IN (typcollation, '"C"'::regcollation::oid)
          OR col_description(attrelid, attnum) IS NOT NULL OR attinhcount > 0
          OR EXISTS (SELECT FROM pg_seclabel WHERE objoid = attrelid AND objsubid = attnum)
          OR EXISTS (SELECT FROM pg_depend WHERE refobjid = attrelid AND refobjsubid = attnum
            AND (classid, objid) NOT IN (SELECT tableoid, oid FROM pg_constraint WHERE conname = ?
              UNION ALL SELECT c.tableoid, c.oid FROM pg_index JOIN pg_class c ON c.oid = indexrelid
              WHERE indrelid = attrelid AND indisvalid AND NOT indisclustered AND NOT indisreplident
                AND reltablespace = 0 AND obj_description(c.oid, 'pg_class') IS NULL)))""";
    // Old rows that are exempt from a constraint could not be put back.
    String exempts =
        "SELECT 1 FROM pg_constraint WHERE conrelid = to_regclass(?) AND NOT convalidated AND conname <> ?";
    String isCrowded =
        "SELECT 1 FROM pg_class WHERE oid = to_regclass(?) AND relnatts + %s > %s"
            .formatted(misplaced.size(), MOST_NUMBERS_FOR_MOVES);
    return !database.hasForeignKeyTo(live)
        && database.run(isCrowded, live).isEmpty()
        && database.run(exempts, live, PostgresSink.STAMP).isEmpty()
        && misplaced.stream()
            .allMatch(it -> database.run(isHeld, live, it.name(), PostgresSink.STAMP).isEmpty());
  }

  private List<String> indexesOn(Stream<String> names) {
    String query =
        """
        SELECT pg_get_indexdef(objid) FROM pg_depend JOIN pg_index ON indexrelid = objid
        JOIN pg_attribute ON attrelid = refobjid AND attnum = refobjsubid
        WHERE classid = 'pg_class'::regclass AND attrelid = to_regclass(?) AND attname = (parse_ident(?))[1]""";
    return names
        .flatMap(name -> database.run(query, live, name).stream())
        .map(it -> it.get(0))
        .distinct()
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
