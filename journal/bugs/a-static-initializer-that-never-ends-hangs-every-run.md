# A static initializer that never ended hung every run

**Found by** an independent trial of the documented limits.

**How it showed.** A parallel stream in an initializer deadlocked, and the run never ended.

**Cause.** Any time in an initializer counted as progress, in a task and in an input's check. `define` had no limit either.

**Fix.** Set-up now has the limit of any other code, but time in which it or the job's threads compute counts a tenth (`SetUpProgress`). For `define` that limit is 15 minutes.

**Test.** `EndlessCheckTest` and `StuckTaskIT`.

**Cost.** By default an initializer may wait for 200 s, or compute for 33 minutes.
