# A class that went through the variables hid those that it read

**Found by** an independent trial of the comparison of what a job reads.

**How it showed.** A step collected all variables with a prefix, or asked for a computed name after its class had listed them. One changed, and a version had rows of both values.

**Cause.** Nothing that such a class asked for was noted, and a walk does not show which variables it keeps.

**Fix.** The computed name is noted. Once a job has taken all variables, its literals and parameters stand for parts of names, and the variables that fit are compared (`VariablePatterns`).
To compare all variables lost, since some differ in every shell. A variable that only a record names is [noted as it is looked up](a-variable-that-a-record-picks-from-a-copy-of-all-mixes-rows.md).

**Test.** `RedeployTest.theVariablesThatAStepPicksByAPrefixAreCompared` and `aFileThatAStepIsSeenToReadMixesNoRows`, `VariablePatternsTest`, and the script.

**Cost.** Such a job reads its own classes once more in each process. A variable that fits by chance causes a full run when it changes.
