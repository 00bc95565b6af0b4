# A respelled table or column was emptied

**Found by** an independent trial of views in SQL.

**How it showed.** After `city` became `City` in `CREATE TABLE`, the column was null for good.

**Cause.** SQL ignores letter case, and the store does not, so it saw a dropped field and a new one.

**Fix.** `deploy` refuses the new spelling and names the kept one. A store that 0.4.0 emptied this way gets its table back from the earlier file. A column comes back only if no batch was accepted since; otherwise submit the records again.

**Test.** `SqlJobTest.aKeptNameIsNotRespelled`.
