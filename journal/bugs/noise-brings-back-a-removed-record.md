# Noise brought back a removed record

**Found by** an independent trial of the core.

**How it showed.** A page was deleted to be erased, or rolled back, and was fetched again before the next run. The store then kept its old bytes, through every erasure.

**Cause.** A line is compared with the published record, and only exact batches kept its marker out.

**Fix.** `RedactionGuard` treats deletes, snapshots and rollbacks as it does exact lines, also within one batch. While a snapshot or rollback is pending, uploads keep their lines whole, and so does the next try of a refused batch. The run could not mend this, since the new bytes are gone by then.

**Test.** `NoiseTest.noMarkerBringsBackADeletedRecord`, and the test after it.

**Cost.** The process that accepts a batch with noise reads its keys once, and holds a hash for each recent delete. A batch that meets such a record is sent twice. Neither was timed.
