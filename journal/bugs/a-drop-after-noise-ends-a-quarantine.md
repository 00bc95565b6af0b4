# A drop after noise ended a quarantine

**Found by** the author of [the comparison in the live job's fields](../live-fields.md).

**How it showed.** A line was noise, its record was quarantined, and a field was dropped. The same line then ended the quarantine.

**Cause.** Only the line's fingerprint is kept, and that covers the dropped field.

**Fix.** The new line gets the dropped fields of the record that stood in, and is fingerprinted in each earlier version (`FieldMixer`). That needs its bytes. So once an input's fields have changed, no noise stands for a key whose quarantine is pending.

That failed if the dropped field itself differed in the noise, so a line of noise now leaves [a hash of each field](a-dropped-field-that-was-noise-ends-a-quarantine.md).

**Test.** `LiveFieldsTest.aQuarantineOutlastsADroppedFieldAfterNoise`.

**Cost.** While a quarantine of such an input is pending, its uploads keep their lines whole.
