# A retired worker kept a node's status unhealthy

**Found by** an independent trial of the operator's tools.

**How it showed.** The runbook said to wait for `cluster status` to be healthy after a retirement. On a node's `--dir` it never was, and did not say why.

**Cause.** That folder has a copy of the list from when the node started.

**Fix.** The problem names the list by which it counts, and the runbook names the folder to ask. The node's own folder still needs its restart.

**Test.** The script of this name.

**Cost.** None.
