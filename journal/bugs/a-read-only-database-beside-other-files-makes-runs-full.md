# A read-only database beside other files made runs full

**Found by** an independent trial of the fixes around what a job reads, which brought it.

**How it showed.** Each new name in the folder of an H2 file made the next run a full one.

**Cause.** H2 lists that folder for its old temporary files, and [libraries' listings counted](a-file-added-to-a-folder-that-a-library-lists-mixes-rows.md).

**Fix.** What is listed during a call of a JDBC driver or connection does not count.

**Test.** `RedeployTest.aDatabaseMayListItsFolder`, and the script.

**Cost.** None.
