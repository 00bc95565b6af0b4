# Two reloads escaped their check

**Found by** an independent trial of where the fixes meet.

**How it showed.** A reload stopped half-way, and old values were published: a topic's after `restore --skip`, and a folder's at a copy that 0.3.0 had skipped.

**Cause.** A topic was checked only if the input was known to reflect it, and its position was not lost. A folder's check only parsed the files, while format 6 did not mark which were copies.

**Fix.** A topic is checked whenever the source has read it before. A folder's check also looks for repeats.

**Test.** `KafkaSourceIT.aLongReloadThatMeetsABadMessageChangesNothing` and `FolderOrderTest.aReloadThatWouldStopAtACopyOfFormat6ChangesNothing`.

**Cost.** Such a topic is read twice, and so is the first batch of a folder's long reload.
