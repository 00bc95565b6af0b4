# One failed open makes a restore drop all tables

**Found by** an independent trial of the design.

**How it showed.** After one EMFILE, the restored store had no tables.

**Cause.** Any failure counted as damage.

**Fix.** Only damage does.

**Test.** `RestoreTest.anOutageOfTheOldStoreIsNotTakenForDamage`.
