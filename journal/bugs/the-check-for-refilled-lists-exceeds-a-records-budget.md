# The check for refilled lists exceeded a record's budget

**Found by** an independent attack on [that check](try-flat-map-gives-every-row-the-last-contents-of-a-refilled-buffer.md), which caused it.

**How it showed.** A function under `tryFlatMap` made a row for each pair of 7,000 words, and each row pointed to six lists that never changed. Its record was quarantined for taking over 20 s of CPU time, where it had needed about 5 s.

**Cause.** The check read some 25 places of each list twice for each row, and that was charged to the record.

**Fix.** The check is removed, since it also [refused sound jobs](a-completed-list-quarantines-a-sound-record.md).

**Test.** The script of this name.

**Cost.** See the other page.
