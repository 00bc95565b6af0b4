# A costly map that was edited under its label mixed answers

**Found by** an independent trial of the known wrong answers.

**How it showed.** `deploy` warned and exited with 0. Old values kept the old function's answers, and new ones got the new function's.

**Cause.** A changed signature of the function was only a warning.

**Fix.** `deploy` and its dry run refuse it unless the label changes or the operator passes `--keep-answers MAP`. So they do if the function cannot be compared. The check is repeated just before the commit. After a restart, [only what the function captures](a-refused-costly-function-runs-all-the-same.md) is compared, since a new API key would then stop all runs.

**Test.** `CostlyVersionsTest.anEditOfTheFunctionUnderTheSameLabelNeedsTheOperatorsWord`. It and two others there asserted the warning.

**Cost.** A function that reflects or binds needs the option after most edits of the job. The saved hashes have a new form, so a return to a label that was left before the upgrade needs it too.
