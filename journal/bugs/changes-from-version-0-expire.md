# `changes --from 0` expired

**Found by** an independent trial of the clients and connectors, as a lead.

**How it showed.** After the first clean-up, a new follower could not start from 0, as the example of the client does.

**Cause.** Version 0 was looked up like any other, although it is empty.

**Fix.** A comparison makes it up.

**Test.** `TableChangesTest.fromTheEmptyVersionAreAllRowsHoweverLongAgoItWas`.

**Cost.** None.
