# A restore left a late rollback behind

**Found by** an independent trial of the fixes of a cluster's restore, which had brought it.

**How it showed.** The old store accepted a bad batch and its rollback during a restore. The servers' logs named only the batch, and the cluster then served the mistake.

**Cause.** `LeftBehind` named only changes and snapshots.

**Fix.** It names rollbacks too.

**Test.** `LeftBehindTest.whatAnOperatorDidIsLeftBehindButNotWhatARunWillDoAgain`, and the script of this name.

**Cost.** None that we know of.
