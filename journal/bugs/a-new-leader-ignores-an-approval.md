# A new leader ignored an approval

**Found by** an independent trial of clients' requests.

**How it showed.** After a failover, approved batches waited for the next period.

**Cause.** A leader looked for approvals only if its own run had been held.

**Fix.** It looks whenever the stored holds change.

**Test.** `HoldsTest.aLeaderPublishesWhatWasHeldBeforeItsTermOnceThatIsApproved`.

**Cost.** None.
