# A `deploy` that cannot load the live job asks again for unlabelled answers

**Open.** The rows are right, but the calls are paid for twice.

**Found by** the author of [the fix for a build beside such a job](one-failed-load-hides-the-live-job.md).

**How it showed.** The live job had a costly map without a label, which only some builds between 0.1 and 0.2 allowed. Its `define` threw while `deploy` gave the map its first label. The build asked for every value again.

**Cause.** Only the loaded job can say that its map has no label, and which types it has. Without it, nothing is adopted.

**Why it is open.** We considered two fixes, and tried neither. To adopt by the names in the store could give one label's answers to another, since a set's name does not show whether it had a label. That would be a wrong answer.
To refuse the deployment would block the repair of a job that is broken for good.

**Test.** The script of this name, which is expected to fail.
