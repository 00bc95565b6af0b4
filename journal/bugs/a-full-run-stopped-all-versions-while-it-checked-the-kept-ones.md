# A full run stopped all versions while it checked the kept ones

**Found by** an independent trial of the known limits.

**How it showed.** With 1,500 kept versions, a batch waited for minutes after `run --mode full`.

**Cause.** [As for a backup](a-backups-time-grew-with-the-square-of-the-kept-versions.md). The check also held every version in memory, and started again whenever one expired.

**Fix.** It takes the same walk, 1,024 versions at a time, and ends at the first that has expired.

**Test.** `KeptVersionsTest.theCheckOfOlderVersionsReadsEachAFewTimes`.

**Cost.** The next run still waited for one read of each kept version's entry and delta, until [the check went beside the runs](batches-waited-for-the-check-after-a-full-run.md).
