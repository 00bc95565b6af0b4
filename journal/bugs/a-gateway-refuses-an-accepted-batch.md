# A gateway's 404 or 408 called a batch refused that may have been accepted

**Found by** an independent trial of the clients and connectors, as a lead.

**How it showed.** After a try without an answer, the gateway's own status ended `submit` with exit 2, which says that nothing was accepted.

**Cause.** Every status below 500 but 429 blamed the caller.

**Fix.** A 408 is retried. So is a 404 that is not a server's own, once an earlier try may have arrived. On the first try it still means a wrong URL.

**Test.** `ClientTest.aGatewayThatHasLostItsServerDoesNotRefuseABatchThatMayBeIn`.

A later trial found that a 404 with a gateway's own `code` passed for a server's, which `a-gateways-404-with-a-code-is-taken-for-a-refusal` shows. Only a known code does now.

**Cost.** None.
