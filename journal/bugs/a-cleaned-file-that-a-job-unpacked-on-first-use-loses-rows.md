# A cleaned file that a job unpacked on first use loses rows

**Found by** an independent trial of the fixes for a machine's faults.

**How it showed.** A library unpacked a model on first use, and a cleaner removed it. Under `tryMap`, 20 sound records became failures.

**Cause.** The guard expected only what `define` had left.

**Fix.** The guard also hears when a call that makes or moves a scratch file returns, and expects that file. A listing checks the entries of its folder.
Native code and programs delete files unseen, and to blame the machine for that would stop every run. So in a job that has run either, the loss of such a file counts only an hour after its last write. A first design, which took a snapshot between tasks, was dropped because tasks overlap.

**Test.** `MachineFaultsTest.soIsOneThatUnpackedTheFileOnFirstUse`; `norIsThatOfAProgramWhichItStarts` holds the exception.

**Cost.** A few `stat` calls for each change in the scratch folder, and a path in the heap for each file there.
