# A salvage kept a quarantine that noise had ended

**Found by** an independent trial of the operator's tools.

**How it showed.** A quarantine was pending, and then a line of noise that ended it. After the salvage's steps the record stayed out. In reverse, a repeat of a quarantined line of noise ended its quarantine.

**Cause.** A quarantine goes by the last line that was sent. The bytes of noise are gone, so a salvage sends the kept record in its place.

**Fix.** Where a pending batch has a line for a quarantined key, in an input with noise, the old store says what became of that quarantine (`NoisyQuarantines`). A step releases the key before the batch, or quarantines it again after. If an earlier pending batch is lost, so is the answer, and a step says to check the list.

| other option | why not |
| --- | --- |
| Release each key that has a line of noise | A repeat of the last line ends no quarantine |
| Let a line carry the hash of the noise that it stands for | A new kind of line, which any producer could send |

**What stays.** For lines that come after the salvage, and for published batches that it repeats, the last line sent is the salvage's. So a repeat of the noise ends a quarantine, as a trial of this fix showed for 12 of 120 random keys.
That is open, and a fix is left to try: the salvage could leave those keys' hashes in the restored store, as it does the checks' sizes, for the run that takes the records to adopt. It was not tried, since it changes every run's rules for keys.

**Test.** `NoisyPagesIT.aSalvageEndsOrKeepsEachQuarantineAsTheOldStoreDid`. `aSalvagedQuarantineOutlastsARepeatOfItsNoise` is expected to fail.

**Cost.** Two passes over the pending keys for each such batch.
