# A replay kept order values that two deployments had dropped

**Found by** an independent trial of order values across deployments.

**How it showed.** The old store published a line with a lower value after its order had left and returned. The restored store dropped that line.

**Cause.** Only cutovers note lapses, and a replay makes none between its batches.

**Fix.** A version lists the batches before which it dropped values (`OrderRestarts`). A replay marks their content, so a later replay finds the mark in the receipts. A lapse that no batch follows goes into the replay's versions. A rollback to an earlier version of the backup returns to that very version.

An empty batch for each lapse would not do, since a run sweeps only inputs that have lines. A generation in every receipt would also survive the loss of the versions, but rollbacks and guards would need it too, and it was not built. [A copy of the notes](../replay-notes.md) survives it.

**Test.** `ReplayedOrderTest`.

**Cost.** One more optional note and one mark in format 7.
