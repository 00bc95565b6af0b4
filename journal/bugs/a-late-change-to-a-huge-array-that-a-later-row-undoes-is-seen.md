# A late change to a huge array is seen until a later row undoes it (open)

**Found by** the author of [the fix for smaller arrays](a-change-to-a-large-array-that-a-later-row-undoes-is-seen.md).

**How it shows.** 1,000 rows share an array of 4 MB. A function changes it for row 500, against the rules, and changes it back for row 503. The rows in between are published with the change.

**Cause.** Such an array is compared once in 64 rows.

**The attempt that failed.** The first fix copied and compared the array for each row, and [quarantined a sound record](slices-of-one-array-quarantine-a-sound-record.md): 200,000 lines that point into a file of 4 MB cost 800 GB.

**Why no fix is left.** The engine must prevent the write, see it happen, or find it afterwards.

- Java has no read-only array, and the collector moves arrays, so their pages cannot be protected.
- Rewriting the job's own writes would miss those that a `ByteBuffer`, a stream or native code makes for it. To count every call into the JDK as a write would take in `new String(bytes, from, length)`, and so the sound job above.
- Any one byte may change for any one row, so only a look at every byte after every row finds it. That is the failed attempt. Its cost grows with the square of a file's size, so to excuse it from the budget only turns a quarantine into a run that does not end.

**Test.** The script of this name, as an expected failure.
