# The run of a replay expired the version of its rollback

**Found by** an independent trial of the operator's tools.

**How it showed.** A backup was restored later than `--keep-for` after it was taken. The replay's first `run` expired the version to which it had to roll back.

**Cause.** That run cleaned up by the servers' remembered rule, and counted each version's age from the original's times.

**Fix.** On a copy, a clean-up that is given no rule expires nothing: at first for one such period, and [now](a-slow-replay-still-expires-its-rollback.md) until a server has started. The runbook says to pin.

**Test.** `BackupTest.aCopyKeepsItsVersionsUntilItIsServed`, and the script.

**Cost.** A restored store keeps its old versions until it is served, or `clean` is given a rule.
