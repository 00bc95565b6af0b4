# A class that goes through the variables hides those that it reads

**Found by** an independent trial of the comparison of what a job reads.

**How it showed.** A step collected all variables with a prefix, or asked for a computed name after its class had listed them. One changed, and a version had rows of both values.

**Cause.** Nothing that such a class asked for was noted.

**Fix.** The computed name is noted now. The prefix is open: a walk does not show which variables it keeps, and some differ in every shell.

**Test.** `RedeployTest.aFileThatAStepIsSeenToReadMixesNoRows`. The script is expected to fail.

**Cost.** None.
