# A sliced rollback with a damaged body outgrew the scratch disk

**Found by** an independent trial of the fixes to slices.

**How it showed.** The damaged record was sent again, as advised, and every run then filled the scratch disk.

**Cause.** A damaged line must share a slice with the batch that replaces it, and most of the rollback lay between them.

**Fix.** Damaged lines get parts of their own, after the sound lines of all inputs. A rollback has one line for each key, so their order is free. Their digest is in the checkpoints' names, or a try after a repair could resume from slices that held other keys. Deferring them like poison records would not work, since a quarantine needs the body.

**Test.** `BlobsTest.aRollbackWithReplacedDamagedBodiesStillGoesInSlices`.

**Cost.** None. The damaged lines and all later batches still share one slice.
