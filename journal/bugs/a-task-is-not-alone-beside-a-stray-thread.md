# A task was not alone beside a stray thread

**Found by** repeating the trial of [unread futures](a-future-that-nobody-reads-hides-a-lack-of-memory.md), whose fix had passed its unit tests.

**How it showed.** A record that fitted the heap still got its map's fallback, now and then.

**Cause.** After a caught lack of memory, tasks run again alone, and that outcome stands. But an interrupted task had left its parser running in the job's pool, with most of the heap.

**Fix.** After such an error, a task that is to run alone first waits until no thread runs only the job's code (`StrayWork`). With [the next fix](a-slow-record-is-blamed-for-its-interrupt.md), 13 of 13 runs were right. Before the two, 7 of 10 had failed or were wrong.

That wait first ended after 10 s, so a parser that computed for 14 s still got the next try its fallback. It now goes on while such a thread computes, for up to the ten budgets after which a task that waited for it would be stuck.

**Test.** `CaughtLackOfMemoryTest.aTaskIsNotAloneWhileAnEarlierOnesThreadHoldsTheHeap`, with a short wait and with a long computation.

**Cost.** Up to 10 s after each such error, if a job has a thread that never leaves its code. A thread that loops for ever costs ten budgets, once.
A thread that holds heap and uses no CPU for 10 s is taken for one of the job's lasting threads, such as a cache's. It looks the same, and their heap counts as the job's own.
