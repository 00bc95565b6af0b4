# A command gave up on a restarting server

**Found by** an independent trial that recorded clients' requests.

**How it showed.** A command that began while no server listened failed after about 5 s, where 2 minutes are promised.

**Cause.** The client took that for a wrong URL.

**Fix.** It gives up early only if every try fails its TLS handshake.

**Test.** `ClientTest.serverThatDoesNotListenYetGetsTheWholeRetryTimeout`.

**Cost.** A command with a mistyped host or port now takes 2 minutes to fail.
