# A new field dropped a user's PostgreSQL column

**Found by** an independent trial of the sinks' and the guard's fixes.

**How it showed.** A column that a user had added was gone once the job gained a field.

**Cause.** The sink took any column without a default for its own. In a table without a primary key it also replaced all rows.

**Fix.** The constraint `deltaforge_version` names the sink's columns, and only those are dropped. Comments on columns would not do, since users write their own. Rows with a user's column are merged while the table has the key's columns. A new field with the name of a user's filled column stops the sink.

**Test.** `PostgresSinkIT.aUsersColumnOutlastsFieldsThatComeAndGo` and the two tests after it.

**Cost.** If fields change in the first step after 0.3.0, nothing tells who made a column. Then only required ones without a default are dropped.
