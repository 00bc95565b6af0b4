# An erased record stayed in the hold that had shown it

**Found by** an independent trial of the core, and one of the operator's tools.

**How it showed.** After the erasing steps, the row was in the deployment log and in new backups. So was a quarantine's reason, in the batch log.

**Cause.** Nothing took the rows out of a closed hold, and a log drops entries only by epochs of 32.

**Fix.** An erasing run takes them out, and ends the epoch of each log that has quoted a record. [The design](../privacy-and-erasure.md#outside-the-versions) has more.

**Test.** `RandomErasureTest` in `cli`.

**Cost.** Up to 32 small commits to each of three logs, in a full run on request.
