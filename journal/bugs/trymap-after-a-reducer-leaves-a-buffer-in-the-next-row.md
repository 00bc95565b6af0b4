# `tryMap` behind a reducer leaves a buffer in the next row (open)

**Found by** the author of [the fix for input records](trymap-leaves-a-buffer-in-the-next-record.md).

**How it shows.** A row throws half-way through a static buffer, and its text is published in the next row: behind a reducer or a join, within one record, or in another task. Likewise, a static depth that is lowered only after a success stays wrong for all later rows. Both functions break the rules.

**Cause.** The classes stay after an exception that is collected, and only the same task's next input record is checked.

**The first attempt that failed.** `e3b20ee0` called the function twice for every row, and stopped the run if the results differed. That caught the buffer, though not the depth. But it had to [copy each argument](trymap-copies-a-large-array-and-quarantines-a-sound-record.md) and [hash each result](a-list-that-the-results-of-try-flat-map-share-quarantines-a-sound-record.md), and both got sound records quarantined, so it was undone. A trivial `tryMap` of 20 million rows went from 0.88 s of CPU to 16.6 s, and one of 2 million rows that share a list of 4,000 from 0.32 s to 38 s (one run each, on a busy machine).

**The second.** Once in each task, the record after an exception was mapped again in a fresh copy of the classes. That caught the depth, though not the buffer behind a reducer. But the copy takes the job's ports and locks, so a sound job with a file lock and a few bad rows failed with "The job was loaded afresh during a task". It was not kept.

**Why no fix is left.** The engine can look at the fields, at the results, or at neither.

- A dirty field looks like a sound cache, a count of errors, or a buffer that is reset before use.
- Results can be compared only by a second call, in the same classes or in others. Those are the two attempts.
- So it would have to trust no classes in which a call has thrown. The next failure is a published row too, so n bad rows need n loads, even in separate passes. A sound job with a model and many bad rows would never finish.

**Test.** The script of this name and `trymap-leaves-a-counter-wrong-for-good`, as expected failures.
