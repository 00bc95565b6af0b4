# A late change to a huge array is seen until a later row undoes it (open)

**Found by** the author of [the fix for smaller arrays](a-change-to-a-large-array-that-a-later-row-undoes-is-seen.md).

**How it shows.** 1,000 rows share an array of 4 MB. A function changes it for row 500, against the rules, and changes it back for row 503. The rows in between are published with the change.

**Cause.** Such an array is compared once in 64 rows.

**Why it is open.** Java has no read-only array, so only a comparison or a copy for each row would see it. That was the first fix, and it [quarantined a sound record](slices-of-one-array-quarantine-a-sound-record.md): 200,000 lines that point into a file of 4 MB cost 800 GB. Rewriting the job's writes to arrays would miss those that the JDK makes for it.

**Test.** The script of this name, as an expected failure.
