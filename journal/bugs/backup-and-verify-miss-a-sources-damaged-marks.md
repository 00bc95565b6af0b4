# Backup and verify miss a source's damaged marks

**Found by** an independent trial of the operator's tools.

**How it showed.** Both passed in silence.

**Cause.** No check read the marks.

**Fix.** `verify` fails. `backup` warns, so that the records still get a backup.

**Test.** Only the script of the trial so far.
