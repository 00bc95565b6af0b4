# An archived partition is taken again after a deployment

**Found by** an independent trial of sources.

**How it showed.** After a deployment had added or dropped `day`, an archived `day=1/` undid newer values.

**Cause.** The content's key had the folder values of the job of its time.

**Fix.** `Contents` finds the files with equal bytes, and compares their values for the present fields.

**Test.** `FolderOrderTest.aPartitionCanBeArchivedAfterItsFieldWasAddedOrDropped`.

**Cost.** A file is compared with each partition that has its bytes.
