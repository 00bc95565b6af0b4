# One worker's full scratch disk drops an archive's pages

**Found by** an independent trial of sending data.

**How it showed.** An input's check used a temporary file on a full disk. The archive was confirmed with none of its 100 pages.

**Cause.** `InputChecks` took any exception for a fault of the line, and an archive skips such a line.

**Fix.** The guard notes the fault as the JDK makes the exception, and the upload fails as `UNAVAILABLE`. See [verdicts](../verdicts.md).

**Test.** `MachineFaultsTest.aCheckThatMeetsAFullDiskRefusesNothing`.

**Cost.** Other uploads that the same process is checking at that moment get 503 too.
