# A restore under an earlier name was fenced for good

**Found by** an independent trial of the fixes to the operator's tools.

**How it showed.** A copy took the name of a deleted store, and a server started before the switch. The copy then accepted no batch.

**Cause.** [The fence](server-left-on-the-old-store-loses-batches.md) was set by an old claim's path.

**Fix.** It is set only on logs that still have the claim's number.

**Test.** `ClusterIT.aRestoreShutsOutTheServersOfTheOldStore` in `dist/archive`.

**Cost.** One more request for each replaced store, at a server's start.
