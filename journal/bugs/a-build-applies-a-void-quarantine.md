# The quarantines of a failed run took effect

**Found by** the author of the first fix for streams of poison records, and an independent trial of the core.

**How it showed.** A run said "No record was quarantined", as the limit was exceeded. The next version had one in quarantine, although it mapped well by then. So had the first version of a fixed job.

**Cause.** The run failed on batches that came before its accepted quarantine. That counted in any run of the same job for the same version, and a build did not look at all.

**Fix.** An automatic quarantine counts only in the run that had it accepted. A build that was overtaken on such batches catches up with the live job's input.

**Test.** `QuarantineTest.aRunThatFailsAfterItsBatchWasAcceptedQuarantinesNothing`.

**Cost.** After a crash the next run finds the record again, and adds another batch. No format changes.
