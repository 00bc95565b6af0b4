# A token that a shared helper read failed every run

**Found by** an independent trial of the fixes around what a job reads, which brought it.

**How it showed.** A helper of both a step and a costly map looked a file's name up in a constant map. Each worker had its own token, and every run failed.

**Cause.** Any map in a field was taken for a cache, and that guess was held against the workers.

**Fix.** An immutable collection is no cache. And a file that counts only by such a guess may differ between workers (`POSSIBLE_FILE`), though an edit still causes a full run.

**Test.** `RedeployTest.aHelperThatLooksAtAConstantKeepsNothing`, and the script.

**Cost.** If workers differ in such a file, it is not compared.
