# Replacing a record's only field ends a quarantine after noise (open)

**Found by** reading `FieldHashes`.

**How it shows.** A record has one field `v` besides its key. A line is noise, and is quarantined. A deployment drops `v` and adds an optional `w`. The same line then ends the quarantine, although it has no `w`, and so equals the quarantined one in the live job's fields.

**Cause.** Noise with one field [leaves no hashes](a-dropped-field-that-was-noise-ends-a-quarantine.md), and the key does not keep the line's schema version.

**Why it is open.** Take a second store, whose noise came after the deployment and had a value in `w`. There a line without `w` is a correction, and must end the quarantine.
The key's rows in the two stores differ only in a salted hash of a value that neither has. So no comparison of them is right for both, and ours errs towards trying the record again.

A fix must store more. Hashes for a single field would add 32 bytes to each noisy line of `webindex`. A mark that names the line's schema version could be smaller, but changes the stored form. We have built neither, and neither helps noise that is already stored.

**Test.** `LiveFieldsTest.aQuarantineAfterNoiseOutlastsTheReplacementOfTheOnlyField`, which is expected to fail.
