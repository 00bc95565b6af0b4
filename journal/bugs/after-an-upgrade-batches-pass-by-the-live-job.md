# After an upgrade, batches passed by the live job while another was built

**Found by** an independent trial of the operator's tools.

**How it showed.** A deployment came before the upgraded release's first version, and was then cancelled. The live job published a record that its check refuses, and a batch without `--input` had gone to an input that only the other job had.

**Cause.** The live job was looked for by the newest version's identity, which also names Java and the state's format. After an upgrade no job has that identity, though the live one can still go on by a full run.

**Fix.** Who is live is decided by the class, the jars and the parameters alone: for batches, for the schema of a new deployment, and for the labels of costly maps.

**Test.** `LiveJobTest.afterAnUpgradeTheLiveJobStillHasItsInput`.

**Cost.** None.
