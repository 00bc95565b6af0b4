# A client waited for ever after a reboot of its server

**Found by** independent trials of reading and of sending data.

**How it showed.** A server's machine lost power and was soon back. `submit` and a follower still waited minutes later, with no error.

**Cause.** The client took an answer to `/healthz`, on another connection, as proof that its request was alive.

**Fix.** That answer now says which process gave it, and how old that is. The client repeats its request if the process is younger than the request, or has appeared meanwhile. A firewall that silently forgets one connection to a living server is [another bug](client-waits-for-ever-on-a-dropped-connection.md).

**Test.** `ClientTest.requestIsRepeatedOnceAnotherProcessAnswers` and `RequestHeadersTest.aHealthCheckNamesItsProcess`.

**Cost.** One more header. Behind a load balancer, a long request is repeated once for each process that the client has not met before.
