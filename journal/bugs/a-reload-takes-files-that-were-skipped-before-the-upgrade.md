# A reload took files that were skipped before the upgrade

**Found by** an independent trial of the upgrade from 0.3.0.

**How it showed.** `--reload` took a wrong file that had been rolled back and skipped under 0.3.0. Kafka's reload had the same gap.

**Cause.** Format 6 marked no skip.

**Fix.** `BatchFates` finds in the receipts which batches a rollback undid. A file that has kept its mark from such a batch stays out, and so do its copies. Kafka had no marks, so its reload asks. See [the design](../upgraded-sources.md).

**Test.** `UpgradedSourcesTest.aReloadLeavesASkippedFileOut` and `aReloadTellsTheArchivedCopiesOfSkippedAndTakenFilesApart`, and `KafkaSourceIT.aReloadAsksBeforeItUndoesASkipOfFormat6`.

**Cost.** A reload reads all receipts, and after such a skip it reads the files twice. Kafka's reloads ask after a replay under 0.3.0 too.
