# A gateway's 404 or 408 called a batch refused that may have been accepted

**Found by** an independent trial of the clients and connectors, as a lead.

**How it showed.** After a try without an answer, the gateway's own status ended `submit` with exit 2, which says that nothing was accepted.

**Cause.** Every status below 500 but 429 blamed the caller.

**Fix.** A 408 is retried. So is a 404 that is not a server's own, once an earlier try may have arrived. On the first try it still means a wrong URL.

**Test.** `ClientTest.aGatewayThatHasLostItsServerDoesNotRefuseABatchThatMayBeIn`.

**Cost.** None.
