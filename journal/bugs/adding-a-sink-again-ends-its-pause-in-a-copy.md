# Adding a sink again ends its pause in a copy

**Found by** an independent trial of earlier leads.

**How it showed.** A set-up script let a copy overwrite the live table.

**Cause.** `add` gave a known connector a home.

**Fix.** Only `sync` does. See [the design](../store-identity.md).

**Test.** `TakeoverTest.aSourceRunsThroughALinkAndNotInACopyAtTheSamePath`.

**Cost.** None.
