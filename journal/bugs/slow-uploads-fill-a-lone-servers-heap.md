# Slow uploads filled a lone server's heap

**Found by** an independent trial of uploads.

**How it showed.** 1,200 uploads at 50 KB/s all got 503 from a server of 512 MB.

**Cause.** The server waited for each client with a piece of 512 KiB in hand, and its worker kept the last piece.

**Fix.** The server waits for only 32 KiB, and adds what has arrived by then. The worker drops a piece once it is read.

**Test.** `qa/defects/memory/many-slow-uploads-fill-a-lone-servers-heap.py`.

**Cost.** None.
