# An archived file is taken again after `--skip-changed`

**Found by** an independent trial of sources.

**How it showed.** A file whose change was skipped was taken whole once it was archived.

**Cause.** Only files that were parsed got a mark for their content.

**Fix.** The leader computes and marks a skipped file's checksum.

**Test.** `FolderOrderTest.aFileWhoseChangeWasSkippedCanBeArchived`.

**Cost.** The leader reads such a file.
