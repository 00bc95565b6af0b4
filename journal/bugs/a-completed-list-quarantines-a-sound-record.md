# A completed list got a sound record quarantined

**Found by** an independent attack on [the check for refilled lists](try-flat-map-gives-every-row-the-last-contents-of-a-refilled-buffer.md), which caused it.

**How it showed.** A function under `tryFlatMap` made a list of empty cells, set each once, and passed on rows that point to the list. Its record was quarantined, or every run stopped. So did a count in a `byte[]`, and a store that had published such rows before an upgrade.

**Cause.** The check took any overwritten element, or cleared bit, for a refill.

**Fix.** The check is removed. To fail the run instead of the record would still stop a job that the guide allows.

**Test.** `CompletedResultsTest`, and the script of this name. The tests of the check went with it.

**Cost.** A refilled list gives wrong rows again.
