# An overtaken run quarantines a good record

**Found by** an independent trial of the known losses.

**How it showed.** A run paused just before it accepted its quarantine. A fixed job published the record meanwhile, and the next version lacked it.

**Cause.** To look at the newest version and to accept the batch are two steps, in two logs.

**Fix.** The batch says, in its content field, which version and job it is meant for. In any other it does nothing. If the record still fails, the next run quarantines it again.

**Test.** `QuarantineTest.theQuarantineOfARunThatDidNotPublishDoesNothing`.

**Cost.** None. The log's format is the same, and an earlier build applies such a batch as before.
