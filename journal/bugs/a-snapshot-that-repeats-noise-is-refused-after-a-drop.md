# After a drop, an older snapshot that repeats noise is refused (open)

**Found by** reading `NewerRecords`.

**How it shows.** In an ordered input, a key's last line is noise, and a field is then dropped. A snapshot repeats that line at a lesser order value, and is refused because it "would undo newer records". Nothing is accepted or lost.
The snapshot passes if that line gets the key's order value.

**Cause.** `NewerRecords` compares the snapshot's line with the whole fingerprint of the noise, which covers the dropped field.

**Why it is open.** `LiveFingerprints.repeats` could decide it, but needs the bytes of the snapshot's line. The check sorts only fingerprints, and an archive can only be read from its start. A fix would carry each line's field hashes through that sort. We have not built it.

**Test.** `LiveFieldsTest.aSnapshotMayRepeatNoiseAtALesserValueAfterADrop`, which is expected to fail.
