package dev.deltaforge.postgres;

import java.util.List;

/**
 * Finds a user's tables whose columns PostgreSQL alters together with a live table's.
 *
 * @param live quoted
 */
record DependentTables(Database database, String live) {
  /** Returns the names of the tables that inherit from it. */
  List<String> children() {
    return names("SELECT inhrelid::regclass FROM pg_inherits WHERE inhparent = to_regclass(?)");
  }

  /** Returns its children, and the tables that store its row type, at any depth of other types. */
  List<String> all() {
    return names(
        """
        WITH RECURSIVE live AS (SELECT oid, reltype FROM pg_class WHERE oid = to_regclass(?)),
        uses (type, holder) AS (
          SELECT reltype, NULL::oid FROM live
          UNION SELECT CASE WHEN classid = 'pg_type'::regclass THEN objid ELSE c.reltype END, c.oid
          FROM uses JOIN pg_depend ON refclassid = 'pg_type'::regclass AND refobjid = type
          LEFT JOIN pg_class c ON classid = c.tableoid AND objid = c.oid)
        SELECT oid::regclass FROM uses JOIN pg_class ON oid = holder WHERE relkind IN ('r', 'm')
        UNION SELECT inhrelid::regclass FROM live JOIN pg_inherits ON inhparent = live.oid""");
  }

  private List<String> names(String query) {
    return database.run(query, live).stream().map(it -> it.get(0)).toList();
  }
}
