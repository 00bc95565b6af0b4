# `status --check` passed although a server's last run had failed

**Found by** an independent trial of the core.

**How it showed.** A poison record stopped all runs. The check exited with 0 if its target was the store, and also for a server that had been restarted since.

**Cause.** The failure lived in the leader's memory, and no status read the notes in `failed-runs/`.

**Fix.** A new leader, and a command on the store, take the newest note if it is of the next version and batches are pending.

**Test.** `RunsTest.failedRunIsStillShownAfterARestart`.
