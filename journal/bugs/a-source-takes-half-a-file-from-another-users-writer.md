# A source takes half a file from another user's writer

**Found by** an independent trial of the documented limits.

**How it showed.** A row that was cut at `12` was published.

**Cause.** A minute of quiet counted as proof that an unseen writer had finished.

**Fix.** Such a CSV or TSV file stops the source unless it has its last line end. A writer that pauses at a line end cannot be told from one that has finished, and the source stops when that file grows.

**Test.** `UnseenWritersTest.aQuietTableThatEndsWithinALineIsNotTaken`.

**Cost.** A whole file without a last line end needs the option `renamed`.
