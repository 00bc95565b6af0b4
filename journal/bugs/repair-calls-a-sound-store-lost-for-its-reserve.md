# `repair` called a sound store lost for its reserve

**Found by** an independent trial of the operator's tools.

**How it showed.** HDFS lost `logs/reserve`, which is only filler. `repair` could neither fetch it nor give it up, and asked for a salvage for good. It also did so for an old entry of `logs/upkeep`.

**Cause.** Every file under `logs/` counted as one that may list others, and the verdict came before `--give-up` had acted.

**Fix.** The reserve, staged files and the entries of registers list nothing that is needed, and `--give-up` deletes the first two. The verdict comes after that.

**Test.** `RepairCommandTest.aFileOfTheLogsThatNobodyNeedsIsNoReasonToRestore`.
