# `tryFlatMap` gave every row the last contents of a refilled list

**Found by** an independent trial of the core.

**How it showed.** A function slid one list over a text's words, and passed it on at each place. `flatMap` published the pairs, and `tryFlatMap` the last pair three times.

**Cause.** The results were held back until the function had returned, so that one which throws half-way leaves none.

**Fix.** [The first of its two calls](trymap-after-a-reducer-leaves-a-buffer-in-the-next-row.md) tells whether the function throws, so the second passes each result on at once. A row whose type cannot be saved is tried only once. Its results are still held back, and the run stops if their `RowSketch` has changed by then. That misses a change beyond the first 1,024 bytes or elements, or inside an object that is no record.

**Test.** `JobMistakesTest.aTriedFunctionMayRefillAResultUnlessItsRowCannotBeSaved`.

**Cost.** Later maps now run inside the function's call, as they do with `flatMap`.
