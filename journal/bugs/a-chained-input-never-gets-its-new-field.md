# A chained input never gets its new field

**Found by** an independent trial of a new user.

**How it showed.** A new field stayed null until its row changed upstream.

**Cause.** The position did not name the input's fields.

**Fix.** It has the schema version. After a new field, the batch also has all rows, or the source stops if rows were skipped.

**Test.** `SourceRewindTest.aChainedInputGetsANewFieldInAllItsRows`.

**Cost.** One load of the table for each such deployment.
