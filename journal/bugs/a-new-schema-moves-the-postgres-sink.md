# A new schema silently moved the PostgreSQL sink

**Found by** an independent trial of the connectors.

**How it showed.** After `CREATE SCHEMA AUTHORIZATION` for its user, the sink loaded its tables there, and the old ones went stale.

**Cause.** Each session took the first schema on its search path.

**Fix.** If that is the user's own schema, the sink stays where that user has its checkpoint. A schema that the URL names still wins.

**Test.** `qa/defects/sinks/a-new-schema-silently-moves-the-postgres-sink.py`.

**Cost.** None.
