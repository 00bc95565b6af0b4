# A frozen server removed a source that was added again

**Found by** an independent trial of clients' requests under faults.

**How it showed.** Late copies removed a new source, and brought back a removed one.

**Cause.** `PUT` and `DELETE` had no condition. Sinks and consumers had the same fault, and the condition of clean-ups and cancelled deployments was optional.

**Fix.** They name [a revision](../late-copies.md), and the other two conditions are required.

**Test.** `LateCopiesTest`, stories `SOURCES`, `SINKS`, `CONSUMERS`, `CLEAN_UP` and `DEPLOYMENTS`.

**Cost.** One more read for each request. curl must send a header.
