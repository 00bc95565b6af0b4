# Source sync succeeds while finished files wait

**Found by** an independent trial of a new user.

**How it showed.** `sync` succeeded, and did not mention a file that waited.

**Cause.** A source had no way to report such files.

**Fix.** `Intake.waiting` saves them in the registry.

**Test.** `FolderOrderTest.waitingFilesAndWarningsAreShown`.

**Cost.** A commit to the registry when the list changes.
