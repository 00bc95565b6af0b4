# A repeated archive was refused once a check skipped a revisit

**Found by** an independent trial of sending data.

**How it showed.** After a deployment banned a revisited URL, the same file was "other content".

**Cause.** The hash of the stamps left out skipped lines.

**Fix.** The receipt notes a hash of the keys and stamps of all lines.

**Test.** `RepeatTest.aRevisitCountsWhicheverJobSkipsIt`.

**Cost.** One more hash for each stamped line, and about 45 bytes in its receipt.
