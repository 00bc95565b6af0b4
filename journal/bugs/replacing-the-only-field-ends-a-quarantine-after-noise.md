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

`e01b6051d` and the fix took turns for three rounds on an idle machine, with `qa/benchmarks/run refreshes --seed 51877 --ignore-noise --loads cosmeticx2,cosmeticx4`. Their digests were equal.

| pages | core-seconds of a recrawl, before | after | MB written, before and after | store, MB |
| --- | --- | --- | --- | --- |
| 6,000 of the profile `web`, warming up | 9.3, 9.4, 8.5 | 9.9, 11.0, 11.5 | 19.5; 19.9 | |
| the same, warm | 8.2, 7.3, 6.9 | 7.4, 7.4, 7.6 | 17.2; 17.7 | 268; 270 |
| 60,000 small ones, warming up | 6.6, 7.0, 6.9 | 6.0, 6.3, 6.9 | 19.0; 23.1 | |
| the same, warm | 3.8, 3.9, 4.2 | 3.4, 3.6, 3.7 | 24.5; 29.4 | 222; 238 |

So a warm recrawl's CPU stays within the rounds' spread, and the first two of web pages cost a fifth more. Small pages write a fifth more, and their store is 7% larger. Web pages write 3% more.
