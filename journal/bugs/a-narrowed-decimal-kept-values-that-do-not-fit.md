# A narrowed `DECIMAL` kept values that do not fit

**Found by** an independent trial of views in SQL.

**How it showed.** 1234.25 stayed in a `DECIMAL(3, 0)`.

**Cause.** Only new lines were checked.

**Fix.** The table's module checks each record that it reads, so the build fails and the old job stays. Unlike a comparison of the two declarations, this also covers a column that was an integer, and allows a narrowing that fits.

**Test.** `SqlJobTest.aColumnIsNotNarrowedBelowItsKeptValues`.

**Jobs of 0.4.0** lack that check, and only their views were compared with today's. Now one stops until it is deployed again if it has a `DECIMAL` column and has replaced another job. The earlier job's jar may be gone, so this also stops some that narrowed nothing. `SqlJobTest.soDoesOneThatMayHaveNarrowedADecimalButNoFirstJob` shows it.
