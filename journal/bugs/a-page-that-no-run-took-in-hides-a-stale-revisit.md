# A page that no run took in hid a stale revisit

**Found by** an independent trial of [the check of revisits](warc-revisit-of-an-earlier-batch-leaves-a-stale-page.md).

**How it showed.** A snapshot or a rollback undid a page before a run had taken it in. The next revisit of it was accepted, and the page stayed missing or out of date. With a run in between it was refused.

**Cause.** Only the lines that a run scans gave captures, and it skips those that are undone. So did the check of pending batches.

**Fix.** Both read the captures of those lines too. Damage there stops neither, since a snapshot or a rollback is the way past a damaged batch.

**Test.** `CapturesTest.thoseThatAreUndoneBeforeARun`, and the script.

**Cost.** A run reads the keys of the batches that it undoes, in any format, but not their bodies.
