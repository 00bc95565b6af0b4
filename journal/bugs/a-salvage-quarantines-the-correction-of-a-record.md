# A salvage quarantined the correction of a record

**Found by** an independent trial of the operator's tools.

**How it showed.** A pending quarantine named the fingerprint of a bad record that had just been corrected, and so did nothing. Its step in the salvage took the correction out of the tables.

**Cause.** The step named only the key.

**Fix.** A quarantine or a release of one record keeps its fingerprint, unless the batch's content shows that it was asked for by its key.

**Test.** `SalvageStepsTest.aQuarantineOfAnEarlierRevisionSparesTheCorrection`.
