# A file that a step read by a channel could change during a run

**Found by** an independent trial of the fixes for changed jobs.

**How it showed.** The file was replaced during a run, which published rows of both contents.

**Cause.** Every channel was taken for a possible write, and the files of such a step stopped no run.

**Fix.** [As for a computed name](a-file-whose-name-is-computed-mixes-rows.md): the call is noted with its options. Each task compares the file as it ends, and all tasks must report the same hash.

**Test.** `RedeployTest.norDoesOneThatIsEditedDuringARun`.

**Cost.** Such an edit fails a full run, and restarts an incremental one.
