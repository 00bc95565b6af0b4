# A job that is loaded afresh loses its JDBC driver

**Found by** an independent attack on the fix that [loads a job afresh after a failure](exception-leaves-a-buffer-in-another-row.md).

**How it showed.** After one poison record, sound records failed with "No suitable driver", and were published as failures or blamed.

**Cause.** `DriverManager` looks for drivers once for the process, and hides those of one class loader from another.

**Fix.** Before a job first asks `DriverManager`, the drivers in its jars are initialized in its own loader.

**Test.** `SharedJvmTest.eachLoadOfAJobFindsItsOwnJdbcDriver`.

**Cost.** None from this fix. Nothing deregisters a driver, so each load of such a job stays in memory until the process ends.
