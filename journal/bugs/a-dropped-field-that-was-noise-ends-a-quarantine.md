# A dropped field that was noise ended a quarantine

**Found by** the author of [the first fix](a-drop-after-noise-ends-a-quarantine.md), who left it open.

**How it showed.** A line differed from its kept record in two fields, and was noise. The record was quarantined, and one of those fields was dropped. The same line then ended the quarantine.

**Cause.** Only the line's fingerprint was kept. That covers the dropped value, which no later line has.

**Fix.** A line of noise leaves a keyed hash of each field, at any depth (`FieldHashes`), and the fields that are left are compared. A record with one field besides its key needs none.
Noise that 0.4.0 accepted has no such hashes, so there the first fix still decides: two such stores differ only in a salted hash of a value that neither has.

**Test.** `LiveFieldsTest.aQuarantineOutlastsADroppedFieldThatWasNoise`, and `soDoesItIfThatFieldWasInAList`.

**Cost.** For a record with several fields, each line of noise is hashed once more with XXH3, and its key takes 24 bytes more in the order set, and 8 for each field.
