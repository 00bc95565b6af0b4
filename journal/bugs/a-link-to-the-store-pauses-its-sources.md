# A link to the store pauses its sources

**Found by** an independent trial of plain use.

**How it showed.** A server that was given a link took no file.

**Cause.** Paths were compared as text.

**Fix.** Links are resolved. See [the design](../store-identity.md).

**Test.** `TakeoverTest.aSourceRunsThroughALinkAndNotInACopyAtTheSamePath`.

**Cost.** None.
