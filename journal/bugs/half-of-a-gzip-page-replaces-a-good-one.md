# Half of a gzip page replaced a good one

**Found by** an independent trial of the clients and connectors.

**How it showed.** A response in several gzip members, cut or garbled in a later member's header, replaced the kept page by its first half.

**Cause.** The JDK's reader takes any error in a later header for the end.

**Fix.** A body fails if the byte after its last whole member is the first of another. Other trailing bytes stay allowed.

**Test.** "cut in a later member" among `WarcTest.badResponses`.

**Cost.** None.
