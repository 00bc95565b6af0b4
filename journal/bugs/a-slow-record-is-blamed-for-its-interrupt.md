# A slow record was blamed for its interrupt

**Found by** an independent trial of [the fix for unread futures](a-future-that-nobody-reads-hides-a-lack-of-memory.md).

**How it showed.** A map waited two seconds for a sound record. After a poison record in the same task, both were quarantined. Without it, neither was. A map that waited for a future was blamed in the same way, once another task had run out of memory.

**Cause.** A tainted task that waits for a second is interrupted. Its record is then tried in fresh classes, but the task is still tainted, so that try was interrupted too. Its exception counted as the record's own.

**Fix.** A try that the watchdog has interrupted gives no verdict.

**Test.** `CaughtLackOfMemoryTest.aRecordThatWaitsInTaintedClassesIsNotBlamedForItsInterrupt`.

**Cost.** A task names only one poison record in each attempt if their maps wait that long before they throw.
