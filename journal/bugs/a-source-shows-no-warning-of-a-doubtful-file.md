# A source shows no warning of a doubtful file

**Found by** an independent trial of ordinary files.

**How it showed.** No command showed the warning that `submit` gives.

**Cause.** Warnings were only logged.

**Fix.** The registry keeps the last 20, and the status shows them.

**Test.** `FolderOrderTest.waitingFilesAndWarningsAreShown`.

**Cost.** A commit to the registry for a batch with a new warning.
