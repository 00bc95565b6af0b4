package dev.deltaforge.postgres;

/**
 * The two triggers by which PostgreSQL refuses every writer of a table but the sink. The one for
 * rows also fires for a statement on a parent of the table.
 *
 * <p>They are enabled {@code ALWAYS}. Whoever disables and enables them, as {@code pg_restore
 * --disable-triggers} does, leaves them in another state, which shows that the rows are in doubt.
 *
 * @param sink names the trigger's function, and the transactions that may write
 */
record SoleWriter(Database database, String sink) {
  static final String TRIGGER = "deltaforge_sole_writer";

  /** A subscriber's copy of the table may have been made from a dump, and so have the trigger. */
  private static final String FUNCTION =
      """
      CREATE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        IF current_setting('deltaforge.writer', true) = '%s' THEN RETURN NULL; END IF;
        IF EXISTS (SELECT FROM pg_catalog.pg_stat_subscription WHERE pid = pg_backend_pid()) THEN RETURN NULL; END IF;
        RAISE insufficient_privilege USING
          MESSAGE = 'Only DeltaForge writes the table ' || TG_TABLE_NAME || '.',
          HINT = 'Change the input of its job, or keep your rows in a table of your own.';
      END $$""";

  /** Lets the open transaction write. */
  void admit() {
    database.run("SELECT set_config('deltaforge.writer', ?, true)", sink);
  }

  /** Waits for the open writers of a table, but not for its readers, and shuts out later ones. */
  void guard(String table) {
    String function = database.table(sink);
    if (database.value("SELECT to_regprocedure(?)", function + "()").isEmpty()) {
      database.runVerbatim(FUNCTION.formatted(function, sink));
    }
    database.run(
        """
        CREATE OR REPLACE TRIGGER %1$s BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %2$s
        EXECUTE FUNCTION %3$s();
        CREATE OR REPLACE TRIGGER %1$s_of_rows AFTER INSERT OR UPDATE OR DELETE ON %2$s FOR EACH ROW
        WHEN (current_setting('deltaforge.writer', true) IS DISTINCT FROM '%4$s') EXECUTE FUNCTION %3$s();
        ALTER TABLE %2$s ENABLE ALWAYS TRIGGER %1$s, ENABLE ALWAYS TRIGGER %1$s_of_rows"""
            .formatted(TRIGGER, table, function, sink));
  }
}
