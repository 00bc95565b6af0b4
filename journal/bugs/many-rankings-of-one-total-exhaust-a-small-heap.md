# Many rankings of one total exhausted a small heap

**Found by** an independent trial of the core.

**How it showed.** Twelve rankings of one total, with 95,000 rows in a group, failed with 128 MB.

**Cause.** Each `TopKFilter` took an eighth of the task's memory, however many there were.

**Fix.** An operator's filters share that eighth.

**Test.** `qa/defects/memory/many-rankings-of-one-total-exhaust-a-small-heap.py`, since it takes a process with a small heap.

**Cost.** None.
