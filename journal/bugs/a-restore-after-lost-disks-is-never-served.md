# A restore after lost disks was never served

**Found by** an independent trial of [the check for batches that are left behind](node-restarts-the-servers-that-a-restore-has-stopped.md).

**How it showed.** All workers' disks were lost. No server started on the restored store, as each waited for the old one to be readable.

**Cause.** A file without any replica is unavailable and not damaged, and the check waited for an outage to end.

**Fix.** If after another 15 s a file of the old store's logs has no replica, and all of the restored one's have, the servers start with a warning. Otherwise the wait names the way on.

**Test.** The script of this name. No JUnit test covers it.

**Cost.** Batches that only the lost logs had are not named.
