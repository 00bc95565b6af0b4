# A map changed the bytes that other steps saw

**Found by** an independent trial of the known wrong answers.

**How it showed.** One map changed a row's `byte[]` in place, and another step published bytes that were never submitted.

**Cause.** The engine gives one object to all consumers of a row. So it did for all pairs of a join, and for the old and the new row of a reducer or a zip.

**Fix.** `SharedArrays` notes a shared row's arrays, and puts them back before the next function gets the row. A copy of the row would run its constructor again. A reducer reads its key once for each result.

**Test.** `JobMistakesTest`, for a map, a join, a reducer and a zip.

**Cost.** A copy of a row's arrays for each consumer but the last, and a lookup by class for other rows; not measured.
