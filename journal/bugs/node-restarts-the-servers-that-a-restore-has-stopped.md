# `node` restarted the servers that a restore had stopped

**Found by** an independent trial of the operator's tools.

**How it showed.** The runbook's restore begins by stopping the servers. `node` started them again within seconds, and the old store went on acknowledging batches. The switch to the restored store left nine of them behind, without a word.

**Cause.** Nothing can hold the servers down while HDFS runs, and nothing compared the two stores.

**Fix.** Before the first server starts on a restored store, and after the old one is fenced, the launcher looks for changes and snapshots that the old store has accepted since the restore began (`LeftBehind`). While the restored store lacks one, no server starts, so the operator can still submit them in order.
To leave a server down after SIGTERM would not have survived a reboot, and `node` promises to restart what ends.

**Test.** `ClusterIT.aRestoreShutsOutTheServersOfTheOldStore` and `LeftBehindTest`.

**Cost.** The first start on a restored store takes one more process. Batches from before the restore began are not compared, since to be rid of one is a reason to restore, and that line is drawn by the servers' and the NameNode's clocks. Nor is an old store whose log of batches is damaged or lost. Quarantines, releases, rollbacks and deployments [came later](a-restore-leaves-a-late-quarantine-or-deployment-behind.md).
