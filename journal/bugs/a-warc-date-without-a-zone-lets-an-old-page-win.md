# A `WARC-Date` without a zone let an old page win

**Found by** an independent trial of ordinary files.

**How it showed.** January's page replaced March's.

**Cause.** A date that did not parse counted as none, and then the last fetch wins.

**Fix.** `WarcDates` reads every precision, and takes no zone for UTC. A fetch whose date it cannot read counts as failed.

**Test.** `MisreadWarcTest.anOlderFetchLosesHoweverItsDateIsWritten`.

**Cost.** A crawler that writes its local time is off by its offset.
