# `tryMap` behind a reducer leaves a buffer in the next row (open)

**Found by** the author of [the fix for input records](trymap-leaves-a-buffer-in-the-next-record.md).

**How it shows.** A row throws half-way through a static buffer, and its text is published in the next row: behind a reducer or a join, within one record, or in another task. Likewise, a static depth that is lowered only after a success stays wrong for all later rows. Both functions break the rules.

**Cause.** The classes stay after an exception that is collected, and only the same task's next input record is checked.

**The attempt that failed.** `e3b20ee0` called the function twice for every row, and stopped the run if the results differed. That caught the buffer, though not the depth. But it had to [copy each argument](trymap-copies-a-large-array-and-quarantines-a-sound-record.md) and [hash each result](a-list-that-the-results-of-try-flat-map-share-quarantines-a-sound-record.md), and both got sound records quarantined, so it was undone. A trivial `tryMap` of 20 million rows went from 0.88 s of CPU to 16.6 s, and one of 2 million rows that share a list of 4,000 from 0.32 s to 38 s (one run each, on a busy machine).

**Why it is open.** A dirty field looks like a sound cache, or a buffer that is reset before use. Only classes loaded afresh after each exception would be safe. A sound job with a model and many bad rows would then never finish.

**Test.** The script of this name and `trymap-leaves-a-counter-wrong-for-good`, as expected failures.
