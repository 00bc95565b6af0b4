# A file whose name a step computed mixed rows

**Found by** an independent trial of the fixes for changed jobs.

**How it showed.** The file was edited, and the next run published rows of both contents. So it did for a computed setting, and for one that a library read behind reflection.

**Cause.** Runs compared only the files that the bytecode names. Each repair of that guess had opened another gap.

**Fix.** The job's classes are rewritten to note what they open (`ReadNotes`, `JobReads`). Tasks report the hashes, the state keeps them, and the next run's tasks compare them (`RunReads`). A difference has the job loaded afresh, and makes the run a full one.
To count whether a file exists was tried, and lost: sound jobs wait for such signals. To rebuild in each new process for a socket lost too, since a database can change at any time, and every run of a job with JDBC would be a full one.

**Test.** `RedeployTest.aFileThatAStepIsSeenToReadMixesNoRows`, `aJobThatReadsTooManyFilesToCompareGetsFullRuns` and `norOneOfALibraryThatOnlyReflectionLeadsTo`.

**Cost.** Each process hashes such a file once, and each task looks at its inode. A job that reads over 4,096 files gets only full runs. So does each new process of one that opens an H2 file for writing, since H2 rewrites that as it closes, which no hash can tell from an edit. The state has a new note, and the first run after the upgrade rebuilds the steps with an unknown dependency. Not measured.
