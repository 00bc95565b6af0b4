# A client waited for ever on a dropped connection

**Found by** an independent trial of the clients.

**How it showed.** A proxy swallowed the answer to `run`, as a firewall does that has forgotten an idle connection. The version was published, and the client never ended.

**Cause.** An answer to `/healthz` from the same process was taken as proof that the request was alive.

**Fix.** Each try has an id. Whenever no bytes have moved for 5 s, the client asks `/healthz` whether the server holds that id. It repeats the request after three denials by the process that once held it, or after 18 if none ever said so, since a load balancer may pass the question to another. The JDK's client cannot turn on TCP keep-alive.

**Test.** `ClientTest.requestIsRepeatedOnceTheServerNoLongerHoldsIt` and `RequestHeadersTest.aHealthCheckSaysWhetherARequestIsHeld`.

**Cost.** Two new headers, and one short connection every 5 s for each silent request. Against an earlier release the client waits as before. A repeated `verify` starts again, so one that takes longer than the firewall remembers fails after five tries.
