# A killed slow writer held the others for five minutes

**Found by** the author of [its right of way](a-slower-writer-starves-on-the-batch-log.md), by reading.

**How it showed.** A marker that asked for 300 s more was obeyed to the end, though its writer was dead. The waiters also counted their looks, and not the time, so a remote storage stretched that.

**Cause.** Nothing told a slow writer from a dead one.

**Fix.** A writer that asks for more than the usual 5 s makes and deletes `slow-writer-pulse` in turn. The others give up after 5 s and a tenth of the extra time without a change, which is 35 s at most. A try has at least four calls and the marker asks for three tries, so one call fits.

**Test.** `SlowWriterPriorityTest.aKilledWriterGetsATenthOfTheTimeThatItAskedFor`. The test of a living writer now makes it beat.

**Cost.** A writer that is paused for longer loses its turn, and asks again.
