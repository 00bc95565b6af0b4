# A full scratch disk turns sound records into failures

**Found by** an independent trial of the journal's leads.

**How it showed.** `tryMap` published three sound records as failures, and `verify` failed.

**Cause.** `Tried` took any `RuntimeException` for a fact about the row.

**Fix.** The guard notes the fault as the JDK makes the exception, and the task's result is void. See [verdicts](../verdicts.md).

**Test.** `MachineFaultsTest.aFullDiskStopsTheRunWhateverTheJobMakesOfIt`.
