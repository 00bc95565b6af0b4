# Servers with an underscore in their name never reached each other

**Found by** an independent trial of reading and the clients.

**How it showed.** Both servers started, but a run at the follower got 503.

**Cause.** Java's HTTP client refuses such a host.

**Fix.** A server advertises such a name's address, and does not start if the name has none. The client refuses such a URL with advice.

**Test.** `ListenAddressTest`, `EndpointTest`, and `qa/defects/cluster/servers-with-an-underscore-in-their-name-never-reach-each-other.py`.

**Cost.** None.
