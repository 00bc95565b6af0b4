# An earlier build was shut out by a refusal, and not by a run

**Found by** an independent trial of the operator's tools.

**How it showed.** This build refused a rollback on a store of `416f7b0e`, which from then on failed with a parser's error. Yet after a run of this build, that one went on publishing.

**Cause.** The batch log had gained fields, and kept format 4.

**Fix.** Log entries have format 5. A store of format 4 is upgraded as the earlier ones are.

**Test.** `RefusalsAtAnUpgradeTest.aRefusalAloneLeavesItToItsRelease`, and the script of this name.

**Cost.** A new format. `.ci/long` builds one more earlier commit.
