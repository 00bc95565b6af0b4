# Look-ups in a copy of the variables made every run full

**Found by** an independent trial of the fixes around what a job reads, which brought it.

**How it showed.** A step asked settings that include the variables for `"rate." + word`. After 4,096 words each run was a full one.

**Cause.** Each name that was not set counted as a read of its own.

**Fix.** After 64 such names, a pattern such as `rate.*` stands for each further one.

**Test.** `RedeployTest.aCopyOfTheVariablesMayBeAskedForAnyNumberOfNames`, and the script.

**Cost.** Any variable that fits the pattern then causes a full run when it changes.
