# A long set in one line froze a server

**Found by** an independent trial of the limits on requests.

**How it showed.** One sound line of 56 MB, with 28 million numbers for a `Set<Long>`, silenced a server of 512 MB for minutes.

**Cause.** `Entries` made an object for each element, to sort them.

**Fix.** It sorts 16,384 entries at a time, as bytes, and merges those runs. Where the input has `checkingRecords`, which must make objects, each element is charged. A later trial filled the heap with a million small sets (`many-small-sets-in-one-line-exhaust-the-heap`), so each collection is charged too. Another did so with short strings and a heap of 2 GB (`a-long-list-of-short-strings-exhausts-the-heap`), so a string counts twice, and objects have a limit of their own.

**Test.** `LargeRecordsIT` submits such a line with a small heap. `EntriesTest` holds the encoding, and `LineReaderTest.collectionsAreChargedIfACheckDecodesThem` the charge.

**Cost.** None in format. Speed was not measured.
