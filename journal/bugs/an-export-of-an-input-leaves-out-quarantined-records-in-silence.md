# An export of an input left out quarantined records in silence

**Found by** an independent trial of the leads of losses.

**How it showed.** `export --input` exited with 0, so a store that was moved by its export lost those records.

**Cause.** Only the files' names were marked, though the same read over HTTP needs `confirm=true`.

**Fix.** The command refuses such an input without `--confirm`. Writing the records beside the others would have let poison records stop the new store.

**Test.** `TargetContract`, on a store and through servers.

**Cost.** A script that exports such an input needs `--confirm`.
