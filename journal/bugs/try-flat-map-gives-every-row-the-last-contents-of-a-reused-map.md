# `tryFlatMap` gives every row the last contents of a reused map (open)

**Found by** the author of [a check for refilled lists](try-flat-map-gives-every-row-the-last-contents-of-a-refilled-buffer.md).

**How it shows.** A function puts each word into one map, and passes that on. `flatMap` publishes each word, and `tryFlatMap` the last for all. The same goes for any other object.

**Cause.** The results are held back until the function has returned.

**Why it is open.** Another job counts a text's words in one map, passes each new word on with that map, and reads the final counts in the next step. It gets the right rows today, and the engine sees the same in both: one object in several results, which changes between them. There are three things to do about that.

- To pass results on at once, or to copy them, gives the second job wrong rows. [That was tried](an-upgrade-mixes-the-rows-of-try-flat-map.md).
- To stop refuses the second job.
- To hold them back gives the first job wrong rows. It is what the guide describes.

To look at all of a large list for each result [was tried too](a-list-that-the-results-of-try-flat-map-share-quarantines-a-sound-record.md), and got a sound record quarantined.

**Test.** The script of this name, as an expected failure.
