# A PostgreSQL rewrite lost a user's committed values

**Found by** an independent trial of the fixes of sinks and disks.

**How it showed.** With `repeatable read` as the database's default, a value that a user committed while the sink waited for its lock was gone. No release had this bug.

**Cause.** The rewrite saved the rows of a snapshot from before its lock, and then truncated the table.

**Fix.** A step's commit always runs as `READ COMMITTED`. That also covers its other checks after a lock.

**Test.** `PostgresSinkIT.aRewriteKeepsWhatAUserCommitsBeforeItsLockAtAnyDefaultIsolation`.

**Cost.** One statement a step.
