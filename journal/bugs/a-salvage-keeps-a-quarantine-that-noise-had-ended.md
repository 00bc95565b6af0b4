# A salvage kept a quarantine that noise had ended

**Found by** an independent trial of the operator's tools.

**How it showed.** A quarantine was pending, and then a line of noise that ended it. After the salvage's steps the record stayed out. In reverse, a repeat of a quarantined line of noise ended its quarantine.

**Cause.** A quarantine goes by the last line that was sent. The bytes of noise are gone, so a salvage sends the kept record in its place.

**Fix.** Where a pending batch has a line for a quarantined key, in an input with noise, the old store says what became of that quarantine (`NoisyQuarantines`). A step releases the key before the batch, or quarantines it again after. If an earlier pending batch is lost, so is the answer, and a step says to check the list.

| other option | why not |
| --- | --- |
| Release each key that has a line of noise | A repeat of the last line ends no quarantine |

**The second fix.** For lines that came after the salvage, the last line sent was still the salvage's. So a repeat of the noise ended a quarantine, as a trial showed for 12 of 120 random keys, and a repeat of the kept record ended none.
Now a salvaged line whose record stands in for noise ends in the field `_deltaforge_sent` (`LastSent`). It has the hashes that the old store kept of the noise. The upload stores them as it does a noise marker's, so no rule of a run has changed.
A seal, which hashes the line with the store's secret, makes the field void in any line that the salvage did not write as it stands.

| other option | why not |
| --- | --- |
| Leave the hashes in the restored store, for the run that takes the records | Every run would look for them, and most of a crawl's keys have some. They would have to follow each pending batch too |
| The same field without a seal | In a line that an operator has corrected, it would keep the correction in quarantine. In another store its hashes mean nothing |
| Pass on only the hashes of quarantined keys | Any other key may be quarantined later |

Such a line counts among its batch's stamps. Otherwise the first load into an empty backup would take the short way, which saves none.

**The third fix.** A trial of the second showed the bug again where the fields had changed since the backup, for 7 to 35 of 80 keys. The steps repeat only the last deployment, so the restored store lays records out otherwise, and an equal line has another fingerprint there.
The hashes of the single fields depend on no layout, but a run asked for them only after a field was dropped. If the old input had several schema versions, a step now sends an empty batch that leaves a lasting note (`SalvagedNoise`), and runs of that input then always ask.
A file beside the logs would have cost every store a look, and no backup would have had it.

**Test.** `NoisyPagesIT.aSalvageEndsOrKeepsEachQuarantineAsTheOldStoreDid`, `aSalvagedQuarantineOutlastsARepeatOfItsNoise`, `aSalvagedQuarantineOutlastsItsNoiseInOtherFields` and `aSalvagedStoreQuarantinesAsItsTwinDoes`, and `LastSentTest`.

**Cost.** Two passes over the pending keys for each such batch. A salvaged line with the field is about 100 bytes longer, is hashed twice more, and is never a marker. Any other JSON line costs a look at one byte. With the note, a run reads the lines of quarantined keys, as it does after a dropped field.
