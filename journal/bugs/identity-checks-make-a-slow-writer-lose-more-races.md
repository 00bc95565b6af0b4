# The checks of a store's identity made a slow writer lose more races

**Found by** CI, before any release had it.

**How it showed.** In `RollbackTest`, a pause of 40 steps by a busy rival no longer let a batch in.

**Cause.** Each confirmation and each commit had gained a look at the last confirmed slot.

**Fix.** A writer that has had to catch up confirms the head again before its put. A commit that follows a confirmation does not repeat its check, and a rollback reads the two logs once less.

| longest pause needed, in steps, of 803 tried | batch | rollback |
| --- | --- | --- |
| 0.3.0 | 49 | 50 |
| with the checks | 56 | 58 |
| with this fix | 41 | 50 |

Reusing the head that a lost race had confirmed did not suffice. The test samples 87 of those pauses, and its rollback needs exactly 40 steps, as in 0.3.0.

**Test.** `RollbackTest`, unchanged.

**Cost.** One more confirmation after a catch-up of several entries.
