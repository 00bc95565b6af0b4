# A running server filled a lost entry's slot again, despite its witness

**Found by** an independent trial of [the witnesses](a-lost-newest-log-entry-drops-a-batch-unnoticed.md).

**How it showed.** Another process confirmed a batch, and the entry's file was lost. The server's next batch took that slot, and `run` and `verify` passed.

**Cause.** Witnesses were seen only in a listing, which a process that knows a slot does not make.

**Fix.** A writer lists the epoch before it commits, and `verify` lists all epochs. A writer can still sleep between that look and its commit. So each witness has a random name, and two for one slot are damage too.

A look before every try failed `RollbackTest`: a slow writer lost too many races. So a process's first try, and one that follows a lost race, do without. If either fills a lost slot, the next commit, any new process and `verify` report that.
Two other ways to tell winners apart were not built. A false from create-if-absent may be the writer's own earlier try, and a witness with content needs a pipeline on HDFS.

**Test.** `LostEntryTest.aWriterThatNeverSawTheLostEntryDoesNotFillItsSlot` and `aSlotThatAFirstCommitFillsAgainIsReported`.

**Cost.** One listing of up to 64 names for each entry of the batch log, which concurrent batches share.
