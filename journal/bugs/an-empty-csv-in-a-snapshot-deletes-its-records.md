# An empty CSV in a snapshot deleted its records

**Found by** an independent trial of ordinary files.

**How it showed.** One export of a dump failed and left no bytes. The snapshot deleted that file's records.

**Cause.** Blank text was taken for JSON Lines, whatever its name.

**Fix.** A snapshot refuses it, and any other batch gets a warning. Spark's `part-00000…` files may be empty.

**Test.** `MisreadCsvTest.anEmptyFileRefusesOnlyASnapshotAndOnlyIfItIsNoPartOfSpark`.

**Cost.** In a snapshot, a table without rows needs a header.
