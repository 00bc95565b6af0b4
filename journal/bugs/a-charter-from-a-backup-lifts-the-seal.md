# A charter from a backup lifts the seal

**Found by** an independent trial of the operator's tools.

**How it showed.** A sealed store confirmed batches once its damaged charter was replaced by a backup's.

**Cause.** A seal counted only under the identity that it names, which the charter holds.

**Fix.** An empty file, which no backup copies, also says whose seal is this store's.

**Test.** `TakeoverTest.theBackupsCharterDoesNotLiftTheSeal`.

**Cost.** A plain copy of a sealed store is sealed too. A backup of it is not.
