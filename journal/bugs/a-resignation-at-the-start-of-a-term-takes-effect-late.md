# A resignation at the start of a term took effect late

**Found by** CI on an overloaded machine.

**How it showed.** `StoreElectionIT.aLoneLeaderThatResignsLeadsAgainAndLeavesFewFiles` resigned five times, and ended in term 2.

**Cause.** `Terms.begin` showed the new leader before it listened for its resignation. In between, a server that had resigned still said that it led.

**Fix.** It listens first.

**Test.** `ResignationTest`.

**Cost.** None.
