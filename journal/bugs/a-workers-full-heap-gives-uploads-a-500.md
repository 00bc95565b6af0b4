# A worker's full heap gave sound uploads a 500

**Found by** an independent trial of uploads.

**How it showed.** While a map filled the worker's heap, other uploads got 500, with no code and no `Retry-After`.

**Cause.** The server threw the worker's `OutOfMemoryError` as its own.

**Fix.** It answers 503, as if the worker had died.

**Test.** `qa/defects/memory/a-record-that-fills-the-heap-gives-other-uploads-a-500.py`.

**Cost.** None.
