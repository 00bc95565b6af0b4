# A repeated restore dropped the cluster's first batch, or closed its store

**Found by** an independent trial of the launcher's cluster.

**How it showed.** The cluster had moved to a restored store, and the operator repeated the restore. From then on every batch was refused. If the command paused before its last step, it threw away a batch that the servers had confirmed and published.

**Cause.** The launcher's fence stands for a seal, but unlike a seal it named no successor. So the repeat took the served store for one that still had to catch up.

**Fix.** The launcher's takeover leaves `succeeds-IDENTITY` in the restored store, and a repeat that finds it changes nothing. Against a repeat that is already under way, each side makes a marker and then looks for the other's, as clean-up does. So either the logs stay, or the servers wait.

**Test.** `TakeoverTest`: the three tests of a repeat and the launcher.

**Cost.** After a repeat was killed while it copied, the servers wait for another `restore`.
