# A dropped field that was noise ended a quarantine

**Found by** the author of [the first fix](a-drop-after-noise-ends-a-quarantine.md), who left it open.

**How it showed.** A line differed from its kept record in two fields, and was noise. The record was quarantined, and one of those fields was dropped. The same line then ended the quarantine.

**Cause.** Only the line's fingerprint was kept. That covers the dropped value, which no later line has.

**Fix.** A line of noise leaves a keyed hash of each field, at any depth (`FieldHashes`), and the fields that are left are compared. A record with one field besides its key first left none, [wrongly](replacing-the-only-field-ends-a-quarantine-after-noise.md).
Noise that 0.4.0 accepted has no such hashes, so there the first fix still decides: two such stores differ only in a salted hash of a value that neither has.

**Test.** `LiveFieldsTest.aQuarantineOutlastsADroppedFieldThatWasNoise`, and `soDoesItIfThatFieldWasInAList`.

**Cost.** For a record with several fields, each line of noise is hashed once more with XXH3, and its key takes 24 bytes more in the order set, and 8 for each field.

We timed four noisy recrawls, with 2% of real changes, on a lone server with 8 cores. `8cca03a01` and the fix alternated, with all else that had changed that day. The function was almost free, which shows the hashes at their worst.

| records | core-seconds before | after | kept input after seven crawls, MB |
| --- | --- | --- | --- |
| 6,000 of 30 kB, one field as in `webindex` | 8.3, 6.4, 6.2 | 6.5, 6.2, 6.1 | 90, unchanged |
| the same with five fields | 8.1, 6.8, 6.1 | 7.1, 6.5, 6.3 | 90 to 94 |
| 60,000 of 2 kB, five fields | 10.8, 8.3, 7.4 | 9.5, 8.5, 8.2 | 96 to 135 |

So the medians differ by under 4%, and the quietest pair of the last row by 11%. The disk's cost is about 110 bytes for each noisy line of a kept version, and we have not won it back.
A first version built each line's hashes and stamp with streams. On a crowded machine its last row took 14.7 and 16.3 for six crawls, against 13.8.
