# `tryFlatMap` gives every row the last contents of a refilled list (open)

**Found by** an independent trial of the core.

**How it shows.** A function slides one list over a text's words, and passes it on at each place. `flatMap` publishes the pairs, and `tryFlatMap` the last pair three times.

**Cause.** The results are held back until the function has returned, so that one which throws half-way leaves none.

**The attempt that failed.** `d5982e04` used [a first call](trymap-after-a-reducer-leaves-a-buffer-in-the-next-row.md) to learn whether the function throws, and passed the results of a second on at once. Later maps then [spoiled its scratch buffer](a-later-map-spoils-the-scratch-buffer-of-try-flat-map.md), and [old stores mixed both kinds of rows](an-upgrade-mixes-the-rows-of-try-flat-map.md). It was undone.

**Why it is open.** A job that passes a list on and then completes it gets the right rows today. To copy each result would change them, and to stop when a held result has changed would refuse that job.

**Test.** The script of this name, as an expected failure.
