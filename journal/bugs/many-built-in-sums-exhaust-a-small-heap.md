# Many built-in sums exhausted a small heap

**Found by** an independent trial of the core.

**How it showed.** An aggregate of 120 sums over 10,000 keys failed every run with 256 MB. Release 0.2.0 ran it with 128 MB.

**Cause.** Each sum has a table in every sender, whose entries were not charged to the sender's buffer.

**Fix.** `ShuffleWriter` charges them, and sends when the total is reached.

**Test.** `qa/defects/memory/many-built-in-sums-exhaust-a-small-heap.py`, since it takes a process with a small heap.

**Cost.** None.
