# Sending a record again did not replace its damaged body

**Found by** an independent trial of the journal's leads.

**How it showed.** A bit flipped in a kept body, and `verify` reported it. A snapshot with the sound record was accepted and published, and the record still could not be read.

**Cause.** Uploads and runs took an equal fingerprint as proof that the store had the record.

**Fix.** A run, compaction, `verify`, export or backup that meets damage in a blob file of the newest version sets one flag (`DamagedBodies`). Uploads then make no markers, and a run reads the kept body, past any cache, before it drops a repeat. If the body, its base or its dictionary is damaged, the line replaces it, in quarantine too. A `verify` of the newest version that passes clears the flag.

| option, reasoned about and not built | why not |
| --- | --- |
| Save the damaged keys or files | A reader stops at the first damage, so a snapshot would repair one record or file at a time. |
| Always read the body | Each recrawl would read the whole store, and the bit could still flip just after the read. Damage that nobody has met is the same as damage after the batch. |
| Let a full run clear the flag | It reads through caches, and skips quarantined records. |

**Test.** `BlobsTest.recordsThatAreSentAgainReplaceTheirDamagedBodies`, and the four after it.

**Cost.** One look at the storage for each run with blob files, and for each upload with large records; concurrent uploads share theirs. While the flag is set, repeats are written whole and their bodies read. Older versions keep their damage. A damaged block of rows has lost its keys too, and still needs a backup.
