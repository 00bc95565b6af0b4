# A costly map's files counted on the common pool

**Found by** an independent trial of the comparison of what a job reads.

**How it showed.** The function read a file for each value in `supplyAsync`. To delete one made the next run a full one. That comparison had brought this in.

**Cause.** Every read on a fork-join pool was taken for an ordinary step's.

**Fix.** While a load's tasks call a costly map, such reads are taken for that map's.

**Test.** `RedeployTest.whatOnlyACostlyMapReadsOnTheCommonPoolIsNoReasonToRebuild`.

**Cost.** None.
