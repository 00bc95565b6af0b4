# A sliced full run did not get past a changing map

**Found by** an independent trial of the engine.

**How it showed.** `run --mode full` failed, with the advice to use `run --mode full`.

**Cause.** Later shares retract the rows of earlier ones, and so did the retry from the last checkpoint.

**Fix.** A full run whose slices cannot retract starts again in one piece.

**Test.** `SliceSizesTest.aSlicedFullRunGetsPastAChangingMap`.

**Cost.** Such a job needs scratch room for the whole run.
