# The run of a replay expired the version of its rollback

**Found by** an independent trial of the operator's tools.

**How it showed.** A backup was restored later than `--keep-for` after it was taken. The replay's first `run` expired the version to which it had to roll back.

**Cause.** That run cleaned up by the servers' remembered rule, and counted each version's age from the original's times.

**Fix.** For that long after a copy was begun, a clean-up that is given no rule expires nothing. For versions that are kept by their number, the runbook says to pin.

**Test.** `BackupTest.aNewCopyKeepsItsVersionsForTheRememberedTime`, and the script.

**Cost.** A restored store keeps its old versions for one more such period, unless `clean` or a server is given a rule.
