# A task was not alone beside a stray thread

**Found by** repeating the trial of [unread futures](a-future-that-nobody-reads-hides-a-lack-of-memory.md), whose fix had passed its unit tests.

**How it showed.** A record that fitted the heap still got its map's fallback, now and then.

**Cause.** After a caught lack of memory, tasks run again alone, and that outcome stands. But an interrupted task had left its parser running in the job's pool, with most of the heap.

**Fix.** After such an error, a task that is to run alone first waits until no thread runs only the job's code (`StrayWork`). With [the next fix](a-slow-record-is-blamed-for-its-interrupt.md), 13 of 13 runs were right. Before the two, 7 of 10 had failed or were wrong.

**Test.** `CaughtLackOfMemoryTest.aTaskIsNotAloneWhileAnEarlierOnesThreadHoldsTheHeap`.

**Cost.** Up to 10 s after each such error, if a job has a thread that never leaves its code. Stray work that takes longer can still crowd the task out.
