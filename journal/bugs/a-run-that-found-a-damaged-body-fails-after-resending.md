# A run that found a damaged body still failed after resending

**Found by** an independent trial of the repair of damaged bodies.

**How it showed.** Once a damaged record was edited, each run failed until one was asked to be full.

**Cause.** An incremental run needs the old body to retract its rows, and only damaged derived files made it turn full.

**Fix.** Damage to a kept body turns it full too. A full run reads no body that it replaces.

**Test.** `BlobsTest.aRunThatCannotRetractADamagedRecordTurnsFull`.

**Cost.** If other bodies are damaged as well, each try spends part of a full run before it fails and names the next key.
