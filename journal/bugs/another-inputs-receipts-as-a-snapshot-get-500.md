# Another input's receipts, sent as a snapshot, got 500

**Found by** an independent trial of sending data.

**How it showed.** The answer was "failed unexpectedly", or a refusal with a wrong reason. The same request without `snapshot=true` got 400.

**Cause.** The snapshot's guard read the files by the wrong input's key before their input was checked.

**Fix.** `BatchIngestion.guard` checks a file of another input or format before any guard reads it.

**Test.** `RefusalCauseTest.anotherInputsFileIsNoSnapshot`.

**Cost.** None.
