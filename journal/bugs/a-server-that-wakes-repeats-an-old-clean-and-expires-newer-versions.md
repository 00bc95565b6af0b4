# A server that woke up repeated an old `clean`, and expired newer versions

**Found by** an independent trial of the clients and servers.

**How it showed.** `clean --keep 1` left a frozen server, and another answered it. Four versions later the first woke up, read the request from its socket, and expired all but the newest.

**Cause.** The request counted from whichever version was the newest when it was read. `cancel --deployment` would have ended a later deployment in the same way.

**Fix.** The client first asks for the newest version, or deployment, and names it in the header `DeltaForge-Up-To`. The server counts from that version, and ends no later deployment. A late `cancel` can still stop a later run, whose batches stay pending.

**Test.** `RefusedBatchesTest.aCleanUpThatWaitedCountsFromTheVersionThatItsClientSaw`, `ClientTest.aCleanUpAndACancellationSayWhatTheyHaveSeen`, `DeploymentsTest.aCancelledDeploymentNeverPublishes`, and the script of this name.

**Cost.** Both commands make one more request.
