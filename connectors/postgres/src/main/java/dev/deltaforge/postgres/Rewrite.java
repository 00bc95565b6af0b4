package dev.deltaforge.postgres;

import static java.util.stream.Collectors.joining;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.util.ArrayList;
import java.util.List;

/**
 * Changes the types and places of a locked table's columns, so that open snapshots keep its rows.
 *
 * <p>A snapshot always sees the newest columns. So it would find no rows after PostgreSQL's own
 * rewrite, and nulls in a column that was dropped and added. Here the old rows are put back by
 * {@code COPY FREEZE}, which shows them to every snapshot. That is right once {@linkplain
 * #awaitEarlierReaders no snapshot has an earlier version}.
 *
 * @param live quoted
 * @param spare the quoted name of a table that does not exist
 */
record Rewrite(Database database, String live, String spare) {
  private static final String PIECE = "\"deltaforge piece\"";
  private static final int PIECE_BYTES = 4 << 20;

  /** By default a standby gives feedback every ten seconds. */
  private static final int MOST_WAIT_SECONDS = 15;

  private static final String BAD_DATA = "22...";

  /**
   * Waits until every snapshot sees the checkpoint's last change, or throws.
   *
   * <p>The proof is that PostgreSQL freezes the checkpoint's row. It waits for the standbys that
   * give feedback. Any other standby ends its older transactions before it replays that freezing.
   */
  static void awaitEarlierReaders(Database database, String checkpointTable) {
    // A row that was frozen long ago may have a negative age.
    String unfrozen =
        """
        SELECT 1 FROM %s t, pg_class c
        WHERE c.oid = t.tableoid AND age(t.xmin) BETWEEN 0 AND age(relfrozenxid)"""
            .formatted(checkpointTable);
    for (int seconds = 0; seconds < MOST_WAIT_SECONDS; seconds++) {
      database.run("VACUUM (FREEZE, TRUNCATE false) " + checkpointTable);
      if (database.run(unfrozen).isEmpty()) {
        return;
      }
      database.run("SELECT pg_sleep(1)");
    }
    throw new DeltaForgeException(
        ErrorCode.UNAVAILABLE,
        "A table's columns must change, and the sink waits for PostgreSQL's older transactions to end. Look at: %s."
            .formatted(holders(database, checkpointTable)));
  }

  /** Names what may keep PostgreSQL from freezing the checkpoint. */
  private static String holders(Database database, String checkpointTable) {
    String query =
        """
        SELECT DISTINCT holder FROM (
          SELECT 'process ' || pid, unnest(ARRAY[backend_xmin, backend_xid]) FROM pg_stat_activity WHERE pid <> pg_backend_pid()
          UNION ALL SELECT 'replication slot ' || slot_name, xmin FROM pg_replication_slots
          UNION ALL SELECT 'prepared transaction ' || gid, transaction FROM pg_prepared_xacts) h (holder, id)
        WHERE age(id) >= (SELECT age(xmin) FROM %s)
        UNION ALL SELECT name FROM pg_settings WHERE name = 'vacuum_defer_cleanup_age' AND setting <> '0'""";
    return database.run(query.formatted(checkpointTable)).stream()
        .map(it -> it.get(0))
        .collect(joining(", "));
  }

  /**
   * Leaves a retyped column null if its old values do not fit the new type.
   *
   * @param alteration runs while the table is empty
   */
  void run(List<Column> retyped, Runnable alteration) {
    refuseIfSubscribersMissIt();
    List<List<String>> switches = switches();
    switches.forEach(it -> alter(it.get(0)));
    String zone = database.value("SHOW TimeZone").orElseThrow();
    database.run("SET LOCAL TimeZone = 'UTC'");
    List<Column> emptied = retyped.stream().filter(it -> !converts(it)).toList();
    List<String> names = database.storedColumns(live);
    save(names, retyped, emptied);
    // A user's triggers and defaults keep the session's zone.
    database.run("SELECT set_config('TimeZone', ?, true)", zone);
    database.run("TRUNCATE ONLY " + live);
    emptied.forEach(it -> alter("ALTER " + it.name() + " DROP NOT NULL"));
    alteration.run();
    restore(names.stream().filter(database.storedColumns(live)::contains).collect(joining(", ")));
    switches.forEach(it -> alter(it.get(1)));
  }

  /** A subscriber that gets the rows again without the truncation would have them twice. */
  private void refuseIfSubscribersMissIt() {
    List<List<String>> found =
        database.run(
            """
        SELECT pubname FROM pg_publication JOIN pg_publication_tables USING (pubname)
        WHERE pubinsert AND NOT pubtruncate AND ARRAY[schemaname, tablename]::text[] = parse_ident(?)""",
            live);
    if (!found.isEmpty()) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "%s must be rewritten, and the publication %s omits truncate. Nothing has changed. Let it publish truncate, or take the table out of it."
              .formatted(live, found.get(0).get(0)));
    }
  }

  /** Returns how to turn off, and on again, all that would hide the rows or take them for new. */
  private List<List<String>> switches() {
    return database.run(
        """
        SELECT 'DISABLE TRIGGER ' || quote_ident(tgname),
          CASE tgenabled WHEN 'A' THEN 'ENABLE ALWAYS' ELSE 'ENABLE' END || ' TRIGGER ' || quote_ident(tgname)
        FROM pg_trigger WHERE tgrelid = to_regclass(?) AND NOT tgisinternal AND tgenabled IN ('O', 'A')
        UNION ALL SELECT 'NO FORCE ROW LEVEL SECURITY', 'FORCE ROW LEVEL SECURITY'
        FROM pg_class WHERE oid = to_regclass(?) AND relforcerowsecurity""",
        live,
        live);
  }

  private boolean converts(Column column) {
    return database.runUnless(
        BAD_DATA,
        () -> database.run("SELECT count(%s) FROM ONLY %s".formatted(cast(column), live)));
  }

  private static String cast(Column column) {
    return column.name() + "::text::" + column.type();
  }

  private void save(List<String> names, List<Column> retyped, List<Column> emptied) {
    List<String> values = new ArrayList<>(names);
    for (Column it : retyped) {
      values.set(
          names.indexOf(it.name()),
          (emptied.contains(it) ? "NULL" : cast(it)) + " AS " + it.name());
    }
    database.run(
        """
        CREATE UNLOGGED TABLE %1$s AS SELECT %2$s,
          sum(octet_length(ROW(t.*)::text)) OVER (ROWS UNBOUNDED PRECEDING) / %3$s AS %4$s FROM ONLY %5$s t;
        CREATE INDEX ON %1$s (%4$s)"""
            .formatted(spare, String.join(", ", values), PIECE_BYTES, PIECE, live));
  }

  /** Only rows from a client can be frozen, so they pass through this process, piece by piece. */
  private void restore(String names) {
    for (List<String> piece :
        database.run("SELECT DISTINCT %s FROM %s ORDER BY 1".formatted(PIECE, spare))) {
      database.copyFrozen(
          "SELECT %s FROM %s WHERE %s = %s".formatted(names, spare, PIECE, piece.get(0)),
          "%s (%s)".formatted(live, names));
    }
    database.run("DROP TABLE " + spare);
  }

  private void alter(String change) {
    database.run("ALTER TABLE " + live + " " + change);
  }
}
