# Erasing beside a held deployment kept the record

**Found by** an independent trial of earlier leads.

**How it showed.** After the steps, `get --version` printed the deleted record.

**Cause.** The build's lease kept its version, and nothing said so.

**Fix.** The reason names each build, pin and lagging consumer, and the uploads that were never accepted.

**Test.** `RandomErasureTest.aHeldDeploymentIsReportedUntilItIsCancelled` in `cli`.
