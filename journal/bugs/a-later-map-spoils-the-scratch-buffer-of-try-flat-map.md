# A later map spoiled the scratch buffer of `tryFlatMap`

**Found by** an independent trial of the bugs of earlier releases.

**How it showed.** `</a/b>` was published as `<</a>/b>`.

**Cause.** Results that could not be copied were passed on from inside a second call of the function.

**Fix.** They are held as they are, and watched. If the function changes one, each is made again by a call that ends right after it. See [exact rows](../exact-rows.md).

**Test.** `SharedRowsTest.noLaterStepRunsInsideATriedFunction`.

**Cost.** All results of a call are in memory, as in 0.2.0, and the watch holds a second copy of their arrays. A function that refills an unknown object takes quadratic time.
