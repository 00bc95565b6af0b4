# Slow readers of pages exhausted the heap

**Found by** an independent trial of reading and clients.

**How it showed.** 250 clients asked a server of 512 MB and 16 cores for a page of 4 MiB, and read it late. About 30 got 500 with an `OutOfMemoryError`.

**Cause.** The number of reads at once followed the cores, and nothing counted their pages.

**Fix.** `PageMemory` gives long pages [a quarter of the heap](../memory-shares.md), until their clients have read them. Others wait for 3 s, and then get 429. A key's owner leaves a long page to the server that asked.

**Test.** `PageMemoryTest`, and `qa/defects/memory/slow-readers-of-pages-exhaust-the-heap.py`.

**Cost.** While slow clients hold that quarter, other long pages get 429. A row of 4 MiB or more starts a new page. Where tables outgrow the caches, a long lookup fills the cache of the server that was asked.
