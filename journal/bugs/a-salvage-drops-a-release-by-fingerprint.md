# A salvage dropped a release or a quarantine by fingerprint

**Found by** an independent trial of [the fix before it](a-salvage-quarantines-the-correction-of-a-record.md), which caused it.

**How it showed.** A field was dropped, and a release by fingerprint was pending. Its step in the salvage did nothing, so the record stayed out of the tables. A quarantine of a UUID in capitals did nothing either, so that record was published.

**Cause.** The step named the old store's fingerprint, but a salvaged record lacks the dropped field, and so has another.

**Fix.** A step keeps its fingerprint only if the input's fields have never changed, and now also if the batch names several records. Otherwise the old store says which records the batch finds, and the step names their keys.
If a lost batch comes before it, nobody knows that, so a step asks the operator.

**Test.** `SalvageStepsTest.aReleaseByFingerprintOutlastsADroppedField`.

**Cost.** Each such batch takes one pass over the pending keys before it.
