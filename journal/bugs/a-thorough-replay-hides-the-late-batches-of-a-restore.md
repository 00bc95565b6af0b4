# A thorough replay hides the late batches of a restore (open)

**Found by** an independent trial of a cluster's restore.

**How it shows, and why.** A replay with a deployment, an inbox batch and a run that archives ids touches every folder from whose times `LeftBehind` learns when the restore began. A batch that the old store accepted meanwhile is then not missed.

**Fix.** None has been tried yet. `backup` should record when it began.

**Test.** The script of this name, which is expected to fail.
