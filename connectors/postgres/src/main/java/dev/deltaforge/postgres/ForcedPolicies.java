package dev.deltaforge.postgres;

import java.util.List;

/**
 * The tables whose policies may hide rows from their owner, which could then neither change nor
 * delete them. The sink exempts itself within one transaction, so no other session sees that.
 */
record ForcedPolicies(Database database, List<String> tables) {
  private static final String HIDING =
      """
      SELECT relname FROM pg_class c
      WHERE relnamespace = to_regnamespace(?) AND relforcerowsecurity AND row_security_active(c.oid) AND (
        SELECT bool_or(polpermissive AND polcmd = '*' AND pg_get_expr(polqual, polrelid) = 'true')
          AND bool_and(polpermissive)
        FROM pg_policy WHERE polrelid = c.oid AND EXISTS (
          SELECT FROM unnest(polroles) r WHERE r = 0 OR pg_has_role(r, 'USAGE'))) IS NOT TRUE""";

  /** Exempts the sink in those of the named tables that need it. Their readers wait from now on. */
  static ForcedPolicies lift(Database database, List<String> names) {
    List<String> tables =
        database.run(HIDING, Database.quote(database.schema())).stream()
            .map(row -> row.get(0))
            .filter(names::contains)
            .map(database::table)
            .toList();
    tables.forEach(it -> database.run("ALTER TABLE " + it + " NO FORCE ROW LEVEL SECURITY"));
    return new ForcedPolicies(database, tables);
  }

  void restore() {
    // A table cannot be altered while it has deferred checks.
    tables.forEach(
        it ->
            database.run(
                "SET CONSTRAINTS ALL IMMEDIATE; ALTER TABLE " + it + " FORCE ROW LEVEL SECURITY"));
  }
}
