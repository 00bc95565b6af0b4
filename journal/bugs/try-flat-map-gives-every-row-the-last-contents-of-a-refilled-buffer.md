# `tryFlatMap` gave every row the last contents of a refilled list

**Found by** an independent trial of the core.

**How it showed.** A function slid one list over a text's words, and passed it on at each place. `flatMap` published the pairs, and `tryFlatMap` the last pair three times.

**Cause.** The results are held back until the function has returned, so that one which throws half-way leaves none.

**The attempt that failed.** `d5982e04` used [a first call](trymap-after-a-reducer-leaves-a-buffer-in-the-next-row.md) to learn whether the function throws, and passed the results of a second on at once. Later maps then [spoiled its scratch buffer](a-later-map-spoils-the-scratch-buffer-of-try-flat-map.md), and [old stores mixed both kinds of rows](an-upgrade-mixes-the-rows-of-try-flat-map.md). It was undone.

**Fix.** `RefillCheck` fails the record if a list or an array has lost something when it is passed on again, or if a list is empty in the end. The guide already forbade such a refill. No row changes, and a job may still complete a list after passing it on. This is a part of a fix: [other objects that are reused](try-flat-map-gives-every-row-the-last-contents-of-a-reused-map.md) still get through.

**Test.** `RefilledResultsTest`, and the script of this name.

**Cost.** A job that overwrites the elements of a list which its results share now stops, even if it meant the last contents. Each result pays for a look at up to 45 places of each list or array. Not measured.
