# Idle connections filled a server's heap

**Found by** an independent trial of the limits.

**How it showed.** 2,000 readers that kept their connections filled a heap of 256 MB, and the server did not recover when they left.

**Cause.** Jetty's cache of headers takes 100 KB for each connection, and nothing bounded the connections by the heap.

**Fix.** That cache is off, in our own parser, which does not read Jetty's setting. Beyond one connection for each 64 KiB of heap, a connection is closed after its response, and so is the quietest of those that have shown no right.

**Test.** `qa/defects/memory/open-connections-fill-a-servers-heap.py`.

**Cost.** None.
