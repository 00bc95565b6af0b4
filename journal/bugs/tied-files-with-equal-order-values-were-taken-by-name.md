# Tied files with equal order values were taken by name

**Found by** an independent trial of the promises.

**How it showed.** An input was ordered by a time in seconds. Two files of one tick changed a key within one second, and the older record won. A later line with a null lost too.

**Cause.** [The check of equal times](files-of-one-tick-were-taken-by-name.md) passed over every line with an order value. But of equal values the last line wins, and so does a null.

**Fix.** `TiedFiles` finds each file's winning line of a key. It stops if two with the greatest value differ, or if any differ beside a null. Fetches that an archive dates still pass: two crawlers may fetch a page in one second, and each has a true copy.

**Test.** `OrderedTiesTest`.

**Cost.** A slot takes 68 bytes, and not 40, so the check holds half as many keys at once, and may need twice as many passes.
