# A record that waits stops runs for ever

**Found by** an independent trial of the known hangs.

**How it showed.** A map that waited, or a reducer that looped, held up its run without end and without a word.

**Cause.** Only the CPU time of maps had a limit.

**Fix.** `StallDetector` fails a task that stands still in one call of the job's code for ten budgets, and at least 30 s. The message names the step and the key. The record is not quarantined automatically, since a wait may be a service's fault.

**Test.** `StuckTaskIT`.

**Cost.** A sound call that takes longer, 200 s by default, now needs a larger `--record-budget`. Each row counts one step; not measured.
