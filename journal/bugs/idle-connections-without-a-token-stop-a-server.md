# Idle connections without a token stopped a server

**Found by** an independent trial of the documented limits.

**How it showed.** Beside 1,100 silent connections, under a limit of 1,024 files, uploads got 503.

**Cause.** Nothing limited connections.

**Fix.** Those that have shown no right get a third of the descriptors, and the quietest is closed first.

**Test.** `qa/defects/access/idle-connections-without-a-token-stop-a-server.py`.

**Cost.** A burst of more new connections than that loses some, and their clients try again.
