# A refused costly function ran all the same

**Found by** an independent trial of the fixes for changed jobs.

**How it showed.** After an edit of the prompt's file, `deploy` refused, but a plain `run` backfilled and mixed the answers.

**Cause.** Only `deploy` compared functions.

**Fix.** A run whose plan has changed with no deployment stops if a function with saved answers captures other values. **Still unseen** by runs: a prompt in a static field.

**Test.** `CostlyVersionsTest.aRunStopsIfDefineGivesTheFunctionAnotherPrompt`.

**Cost.** A captured API key that changes stops runs until `deploy --keep-answers`.
