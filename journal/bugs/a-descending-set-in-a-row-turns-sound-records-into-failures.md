# A descending set turned sound records into failures

**Found by** an independent trial of the core engine.

**How it showed.** `tryFlatMap` published one `IllegalArgumentException` for each record, and no results.

**Cause.** The set's spliterator does not say that it is sorted, so its copy did not fit its field. The copier's exception passed for the job's.

**Fix.** A `TreeSet` is asked for its comparator, and any exception in the copier means that the row cannot be copied.

**Test.** `SharedRowsTest.aDescendingSetKeepsItsClassAndItsComparator`.

**Cost.** None.
