# A job that could not be inspected hid what a costly map loaded

**Found by** an independent trial of the fixes around what a job reads.

**How it showed.** `define` kept a port, and the function loaded labels for a step. After an edit a version had rows of both.

**Cause.** Without an inspection, no method was known to be shared.

**Fix.** Then all files that the function reads count, up to 1,024.

**Test.** `RedeployTest.norDoesOneOfAJobThatCannotBeInspected`, and the script.

**Cost.** For such a job, a renewed token causes a full run.
