# Odd keys on S3 were left out of a batch

**Found by** an independent trial of the contracts of outside systems.

**How it showed.** `monday//b.jsonl` was not read, nor was `monday/late/b.jsonl` beside an empty object `monday/late`.

**Cause.** The listing dropped the empty name, and a name was taken for a file or a folder, never both.

**Fix.** A name can be both. A key with an empty part is refused by name if it holds data, since no path of a storage leads to it.

**Test.** `RemoteFilesTest.anObjectDoesNotHideTheFolderOfItsName` and `S3StorageTest.dataUnderAKeyWithAnEmptyPartIsNotLeftOut`.

**Cost.** Such a key stops a source until it is moved.
