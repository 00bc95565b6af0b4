# After noise, a correction in a new field stayed quarantined

**Found by** an independent check that gave two stores the same lines, one as noise and one whole.

**How it showed.** A key's last line was noise, and was quarantined. A deployment dropped a field and added another. The same line with a value in the new field was accepted, and stayed out of the tables.

**Cause.** [`FieldMixer`](a-drop-after-noise-ends-a-quarantine.md) takes the new line back to each earlier schema version, to compare its fingerprint with that of the noise. It left out the fields that such a version lacks, even those with a value.
In a nested record it did so only if the record that stood in had the same value.

**Fix.** The mixed record counts only if it equals the new line when both are read in the live job's fields. An equal fingerprint then proves a repeat, so the mixer need not be skipped where the fields' hashes differ. No release had the mixer.

**Test.** `LiveFieldsTest.aValueInANewFieldEndsAQuarantineAfterNoise`, and `soDoesOneInANestedFieldThatOnlyTheNoiseLacked`.

**Cost.** Two more decodings for each schema version, only for a line of a key that was quarantined after noise. We did not time it.
