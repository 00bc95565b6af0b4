# A server without tokens obeyed other users

**Found by** an independent trial of the documented limits.

**How it showed.** Another local user read a private store's input, and through a source a private file of its owner.

**Cause.** Whoever reached loopback was an admin.

**Fix.** The server looks up the client's socket in `/proc/net/tcp`, and obeys only its own user and root. A closed socket may be listed as root's, and so counts for nobody. Other systems have no such table, and are as before.

**Test.** `SocketOwnersTest`, and `qa/defects/access/a-server-without-tokens-obeys-other-users.py`.

**Cost.** One read of that table for each connection, without tokens only. In one run on a busy machine, 7,500 fresh connections took about seven times as long. Other users need a token.
