# An old snapshot got no answer from a busy server

**Found by** an independent trial of sending data.

**How it showed.** An idle server refused a million lines in 5 s. A busy one gave no answer in 60 s.

**Cause.** The guard started again after any exception if the head had moved, even after its own refusal.

**Fix.** Guards read through `PendingReader`. It passes a refusal on, and repeats other failures at most four times, under a lease.

**Test.** `NewerRecordsTest.aRefusalIsNoReasonToJudgeAgain`.

**Cost.** Two commits for the lease of a snapshot with over 100,000 lines.
