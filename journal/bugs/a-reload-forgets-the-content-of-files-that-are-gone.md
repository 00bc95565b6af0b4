# A reload forgot the content of files that were gone

**Found by** an independent trial of the fixes to sources.

**How it showed.** A file that `--reload-remaining` went without was later archived, and undid a newer value.

**Cause.** Repeats were sought only among the marks since the reload.

**Fix.** A content that only older marks have stops the source. A later replay still knows the file too.

**Test.** `FolderRewindTest.aFileThatAReloadWentWithoutIsNotForgotten`.

**Cost.** Such a file stops a source with `repeats=skip`, since the input may lack its records.
