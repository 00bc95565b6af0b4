# A salvage after one small lost file wrote no record

**Found by** an independent trial of earlier leads.

**How it showed.** One file of 3 kB was lost, and none of 200 sound later records was written.

**Cause.** A small run's file has rows of every partition, and a partition was given up at its first damage.

**Fix.** The fingerprints say which records are current, and each is taken from any readable segment. [The design](../salvage.md) has more.

**Test.** `RestoreTest.aSalvageWritesDeletesAndTheRecordsAfterALostFile`, and `RandomLostFilesTest` in `cli`.

**Cost.** A salvage reads the rows twice, and the bodies once.
