# `tryFlatMap` gives every row the last contents of a refilled list (open)

**Found by** an independent trial of the core.

**How it shows.** A function slides one list over a text's words, and passes it on at each place. `flatMap` publishes the pairs, and `tryFlatMap` the last pair three times.

**Cause.** The results are held back until the function has returned, so that one which throws half-way leaves none.

**The first attempt.** `d5982e04` used [a first call](trymap-after-a-reducer-leaves-a-buffer-in-the-next-row.md) to learn whether the function throws, and passed the results of a second on at once. Later maps then [spoiled its scratch buffer](a-later-map-spoils-the-scratch-buffer-of-try-flat-map.md), and [old stores mixed both kinds of rows](an-upgrade-mixes-the-rows-of-try-flat-map.md). It was undone.

**The second attempt.** `9c1b9d22` sampled the lists and arrays in each result, and failed the record if one had lost something when it was passed on again. That also caught [jobs that complete a list](a-completed-list-quarantines-a-sound-record.md), and [its time](the-check-for-refilled-lists-exceeds-a-records-budget.md) was charged to jobs that change none. Both had sound records quarantined, so it was undone.

**Why it is open.** A function that overwrites a cell may mean the contents of that moment, or the last ones, as with a running count. The engine sees the same in both, [as it does for a map](try-flat-map-gives-every-row-the-last-contents-of-a-reused-map.md). The guide allows only the second, so a check harms jobs that keep the rules for the sake of those that break them.

**Test.** The script of this name, as an expected failure.
