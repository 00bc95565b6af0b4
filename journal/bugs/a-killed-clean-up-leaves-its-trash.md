# A killed clean-up left its trash

**Found by** independent trials of the local disk and of the operator's tools (`killed-clean-leaves-its-trash`).

**How it showed.** The repeated `clean` deleted 0 paths, and the room stayed in `.trash`.

**Cause.** The trash was emptied only after another folder had been put in.

**Fix.** Each clean-up empties it first, before any commit.

**Test.** `FullDiskTest.whatAKilledCleanUpLeftGoesThoughNothingElseIsDue`.

**Cost.** A dozen listings for each clean-up of a local store; not measured.
