# What a salvage writes

**Problem.** A salvage wrote the old store's current records, and left the rest to four lines of the manual. Followed as printed, it brought back 40 of 40 deleted records, and dropped quarantines and remembered deletes. After the loss of one file of 3 kB it wrote none of 200 sound records.

## Beside a lost segment

A Z-set without one of its segments is no older state: it has rows that the segment retracted. The question is which of the readable rows are current.

| option | verdict |
| --- | --- |
| Give up the partition | That was the bug. A small run's file has rows of all partitions. |
| Trust the segments that are newer than the lost one | A compaction writes old rows to a new file, and not only neighbours in time. It remains as the guess where nothing better is known. |
| Ask the fingerprints | Chosen. They are derived state, so they lie in other files, and they name each current record. The record is then taken from any row with that fingerprint, even a retraction or the backup's. So one lost file leaves a list of keys, where we had thought that not even the keys could be known. |

Order values and quarantines have no such twin. If those are damaged, or the fingerprints too, the partition is *doubtful*, and the steps say so.

## Snapshot or changes

| option | verdict |
| --- | --- |
| Always changes, with deletes | A line cannot lower an order value, so a rollback since the backup would be dropped silently. |
| Always a snapshot | It would delete the backup's records in a doubtful partition, most of which are still right. |
| A snapshot unless a partition is doubtful | Chosen. A lost record is then absent until it is sent again, rather than stale. The file has the deletes in any case, and as changes it lists each key whose value would have to fall. |

A pending rollback cannot be repeated, since the restored store lacks its version. So the records are those of its target.

The steps are printed as commands, because the test can then follow them to the letter. `RandomLostFilesTest` does so for the loss of each file in turn.

**Limits.** Validators are not written, so the next revisit of a page is refused. The loss of the newest version's entry, or of the newest entry of another log, is outside that test.
