# The watch of `tryFlatMap` guessed

**Found by** an independent trial of [exact rows](../exact-rows.md). No release has it.

**How it showed.** A reused `CRC32` gave every row the last checksum. A list view that makes its elements anew stopped all runs. Tokens that share a cache got their record quarantined, or were refused. A model that each result points to was walked for every record.

**Cause.** To make results again took a call for each, so the watch had to be right in both directions, about objects of any size and class.

**Fix.** The watch is bounded, and only spares a second call. In doubt, `SecondCall` makes all results in one pass, on a thread that takes turns with the task's.

**Test.** In `SharedRowsTest`: `aTriedFunctionMayRefillAnObjectThatHidesItsState`, `aResultMayHoldAViewThatMakesItsElementsAnew`, `manyResultsMayShareACacheThatGrows` and `aLargeModelThatAResultPointsToIsNotWalked`.

**Cost.** Each such result passes between two threads. If one of them holds a lock that the other needs, the run stops and says so.

**Since then,** [rows are values](../exact-rows.md): the watch and the second call are gone, and a job must not compare rows by identity.
