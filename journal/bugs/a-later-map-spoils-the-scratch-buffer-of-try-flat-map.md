# A later map spoiled the scratch buffer of `tryFlatMap`

**Found by** an independent trial of the bugs of earlier releases.

**How it showed.** `</a/b>` was published as `<</a>/b>`.

**Cause.** Results that could not be copied were passed on from inside a second call of the function.

**Fix.** They are held as they are, and watched. In doubt, they are made again on another thread. See [exact rows](../exact-rows.md).

**Test.** `SharedRowsTest.noLaterStepRunsInsideATriedFunction`.

**Cost.** Each result that is made again passes between two threads.
