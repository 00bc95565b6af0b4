# A consumer's step forward was refused against the manual

**Found by** an independent trial of the fixes to late copies.

**How it showed.** After a step back, a step forward without a revision got 409, though the manual said that it needs none.

**Cause.** The manual was wrong. That request has the same bytes as a late copy of the step before the step back, so no server can take one and refuse the other. Taking both would make a named follower miss changes.

**Fix.** The manual and `openapi.json` state the rule. Both clients already send the revision after a 409.

**Test.** `LateCopiesTest.aStepThatMayPredateAStepBackNeedsTheRevision` holds the rule. The behaviour is unchanged.

**Cost.** None.
