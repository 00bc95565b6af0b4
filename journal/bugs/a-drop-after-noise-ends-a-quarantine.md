# A drop after noise ended a quarantine

**Found by** the author of [the comparison in the live job's fields](../live-fields.md).

**How it showed.** A line was noise, its record was quarantined, and a field was dropped. The same line then ended the quarantine.

**Cause.** Only the line's fingerprint is kept, and that covers the dropped field.

**Fix.** The new line gets the dropped fields of the record that stood in, and is fingerprinted in each earlier version (`FieldMixer`). That needs its bytes. So once an input's fields have changed, no noise stands for a key whose quarantine is pending.

**Still open** if the dropped field itself differed in the noise. Two stores then differ only in a salted hash of a value that neither has, so a repeat cannot be told from a correction. To keep the quarantine in doubt would hide corrections. A hash for each field would cost every line of noise.

**Test.** `LiveFieldsTest.aQuarantineOutlastsADroppedFieldAfterNoise`. The one that ends in `ThatWasNoise` is expected to fail.

**Cost.** While a quarantine of such an input is pending, its uploads keep their lines whole.
