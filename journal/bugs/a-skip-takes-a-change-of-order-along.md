# A replay's skip took a change of order along

**Found by** an independent trial of the newest fixes, and the fourth case by random histories.

**How it showed.** After `restore --skip`, a store differed from a twin that never got what was skipped:

1. The only batch between two changes of order was skipped. Later lines lost to values that had lapsed.
2. A rollback was skipped. The batches that it had undone came back without their lapses, and lost lines.
3. A repeated replay with a rollback erased the lapse of a batch that the first replay had skipped.
4. A skipped rollback still restored its target's lapse, so older lines won.

**Cause.** A replay read the lapses from the old store's newest state, which reflects all that is skipped. It only moved the mark of a batch that this very replay skipped.

**Fix.** One rule, in `SkippedLapses`: a skip leaves out no deployment. It walks the receipts since the backup, with the skips of earlier replays too. A lapse begins at a skipped batch that dropped values or changed the field, and where the notes before a skipped rollback have one. It ends at the next replayed batch, or at a rollback to before it. A lapse just after a skipped rollback is dropped if the job did not change there. That first lost a lapse which came while the skipped rollback was pending, if a later rollback returned to it. One of 237 random histories showed that.

**Still open.** Clean-up deletes a version's notes with the version, and a store remembers no places of deployments, so nothing shows what an expired version had. Refusing that skip was rejected: it would also stop a repeat, or a takeover, of a sound replay. And a state records no new lapse while a restored one is due, so after a deployment the two look alike, and the lapse is kept.

**Test.** `ReplayedOrderTest.aSkipLeavesOutNoChangeOfOrder`, and two tests beside it that are expected to fail.

**Cost.** A replay with skips reads the receipts since the backup once more.
