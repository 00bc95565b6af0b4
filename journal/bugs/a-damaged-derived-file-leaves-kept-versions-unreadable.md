# One damaged file left many kept versions unreadable for good

**Found by** a review of the documents, which called it a limit, and then an independent trial of the known losses.

**How it showed.** After bits flipped in a table's file, `run --mode full` repaired the newest version. The three before it could not be read, so a follower could not get their changes.

**Cause.** An old version is read from a newer one's files, and nothing ever computed those again.

**Fix.** A full run that was asked for then checks the files of all kept tables. `VersionRepairer` computes the newest unreadable version's tables from its input, compares their digests, and saves them beside the drafts. Readers already asked again for a version's files after a failure, and now get these. No log names them, so the protocol of clean-up is as it was. It deletes them when their version expires.

We did not let a reader's request start this: it would let anyone hold up new versions for the length of a full run. A version is mended with the job that made it. One from before an upgrade cannot be, as this process cannot run that job as it was.

**Test.** `KeptVersionsTest.everyKeptVersionIsMendedAfterAFileOfItsTablesIsLost` and `aVersionOfAnEarlierJobIsMendedWithThatJob`, and the two scripts `a-damaged-derived-file-…`.

**Cost.** `run --mode full` reads all kept tables once more, and after damage takes up to three times as long. A store gets the folder `state/mended`, which earlier builds ignore.
