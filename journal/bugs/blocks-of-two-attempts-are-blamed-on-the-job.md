# Blocks of two attempts were blamed on the job

**Found by** reading the code, in an independent trial of the engine.

**How it showed.** In a test, a reducer threw in a run whose attempts had sent different blocks, and the run was not repeated. That would end a deployment for good.

**Cause.** The job's code gets a stage's rows before the audit sees them, and only the audit's refusal was taken for a lost block.

**Fix.** If attempts differed, a failure of the job's code also starts the run again, at most twice.

**Test.** `DamageTest.theJobIsNotBlamedForWhatItDoesWithTheBlocksOfTwoAttempts`.

**Cost.** A real failure in such a run is reported one run later.
