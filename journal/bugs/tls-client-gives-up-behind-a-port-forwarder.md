# Over TLS, a client did not wait for a server behind a forwarder

**Found by** an independent trial of the clients.

**How it showed.** While the server restarted, the forwarder accepted each connection and closed it. The command failed after 6 s, not 2 minutes.

**Cause.** Every failed handshake was taken for a wrong certificate.

**Fix.** Only one whose cause is a certificate is.

**Test.** `ClientTest.soDoesOneWhoseForwarderClosesEachHandshake`.

**Cost.** A client and a server with no TLS version in common now take 2 minutes to say so.
