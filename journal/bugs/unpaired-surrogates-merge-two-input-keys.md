# Unpaired surrogates merged two input keys

**Found by** an independent trial of the known wrong answers.

**How it showed.** Two keys differed only in half an emoji. One record replaced the other, and the delete of a third key removed it.

**Cause.** Each unpaired surrogate became U+FFFD, also in a key.

**Fix.** A line is refused if it has one in its key, in a map's key or in a set. `webindex` is defined to replace them, and says so with `@ReplacesSurrogates`. Lines that are already in the log, and their repeats, are read as before. Strings that a job makes are still saved with U+FFFD, as [the page on types](../../docs/reference/types.md) defines.

**Test.** `AlteredValuesTest`.

**Cost.** A second pass over the bytes of each key; not measured. Batches that used to pass are refused.
