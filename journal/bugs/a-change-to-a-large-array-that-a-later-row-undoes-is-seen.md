# A change to a large array was seen until a later row undid it

**Found by** the author of [the fix for changed arrays](a-join-changes-a-large-array-for-other-partners.md).

**How it showed.** A join's function changed an array of 8 KB for one partner and changed it back for a later one. Those in between were published with the change. A change that stayed escaped too, if it came after 512 MB of such arrays.

**Cause.** A shared value of 4 KB or more was compared only after its last row. A task that was repeated for a difference gave up on noting each row after 512 MB, and published.

**Fix.** Every row is noted, as long as a step's shared values come to at most 512 MB and 64 KB for each row. Beyond that they are compared after each stretch of rows that pays for it. A task is repeated until no stretch shows a difference, with every row noted in those that did. The time of these checks does not count against a record's budget, up to 100 budgets.
[What is undone within one stretch](a-late-change-to-a-huge-array-that-a-later-row-undoes-is-seen.md) still escapes.

**Test.** `JobMistakesTest.aChangeToALargeArrayThatALaterRowUndoesIsSeenByNoOtherRow` and `aChangeToAHugeArrayIsSeenByNoOtherRowHoweverLateItComes`.

**Cost.** A row that shares a large value pays for copying and comparing up to 64 KB, for each consumer but the last: 2 million rows that share 60 KB and have two consumers went from 0.32 s of CPU to 26.7 s, in one run on a busy machine. It pays for the whole value in a stretch with a refill, and if rows take turns among more than 8 MB of values.
