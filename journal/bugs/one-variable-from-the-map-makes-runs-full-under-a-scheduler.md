# One variable from the map made runs full under a scheduler

**Found by** an independent trial of the fixes around what a job reads, which brought it.

**How it showed.** A step called `System.getenv().getOrDefault(…)`, and the job had a constant `BUILD`. Each new `BUILD_NUMBER` made a full run.

**Cause.** Each call of `System.getenv()` was taken for [a walk](a-class-that-walks-the-variables-hides-those-it-reads.md).

**Fix.** It is none if the class only looks names up in the result (`VariableLookUps`), since those are noted one by one. And a bare word such as `BUILD` or `CI` stands for no prefix.

**Test.** `RedeployTest.toLookOneVariableUpIsNotToTakeThemAll`, and the script.

**Cost.** None.
