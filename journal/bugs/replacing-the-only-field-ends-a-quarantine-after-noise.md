# Replacing a record's only field ends a quarantine after noise

**Found by** reading `FieldHashes`.

**How it shows.** A record has one field `v` besides its key. A line is noise, and is quarantined. A deployment drops `v` and adds an optional `w`. The same line then ends the quarantine, although it has no `w`, and so equals the quarantined one in the live job's fields.

**Cause.** Noise with one field [left no hashes](a-dropped-field-that-was-noise-ends-a-quarantine.md), and the key does not keep the line's schema version.

**Fix.** Such noise now leaves its hashes too, in the form that records with several fields have.

Nothing less would do. Take a second store, whose noise came after the deployment and had a value in `w`. There a line without `w` is a correction, and must end the quarantine.
Without the hashes, the key's rows in the two stores differ only in a salted hash of a value that neither has. That still holds for noise that 0.4.0 accepted, where we err towards trying the record again.
A mark that names the line's schema version could be smaller, but would be a second stored form.

**Test.** `LiveFieldsTest.aQuarantineAfterNoiseOutlastsTheReplacementOfTheOnlyField`.

**Cost.** Each noisy line of `webindex` is hashed once more, and its key takes 32 more bytes in the order set.
