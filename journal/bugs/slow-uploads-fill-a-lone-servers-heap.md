# Slow uploads filled a lone server's heap

**Found by** an independent trial of uploads.

**How it showed.** 1,200 uploads at 50 KB/s all got 503 from a server of 512 MB.

**Cause.** The server waited for each client with a piece of 512 KiB in hand, and its worker kept the last piece.

**Fix.** The server waits for only 32 KiB, and adds what has arrived by then. The worker drops a piece once it is read.

That alone did not help. Uploads that waited for their turn had two large pieces each on their way to the worker, whose heap still filled. So large pieces now have a budget there, of a 32nd of the heap, and all other uploads ask for 32 KiB at a time.

**Test.** `qa/defects/memory/many-slow-uploads-fill-a-lone-servers-heap.py`.

**Cost.** While slow uploads hold that budget, a fast one goes in small pieces.
