# A deposed NameNode made a batch of stale files

**Found by** an independent trial of the core on HDFS.

**How it showed.** Just after a failover, `submit` left out a folder's newest files, or parsed an earlier file of the same name.

**Cause.** Each location was listed, and each file opened, through a new connection that had passed no barrier.

**Fix.** A location is listed after a barrier, which writes to the store's folder and not to the producer's. A reader compares the file's id, time and size with the listing, and fails as `UNAVAILABLE` on a difference. On another cluster that allows us no write, no barrier is possible, and the listing is believed.

**Test.** `RemoteFilesTest.aFolderIsListedAfterABarrier` and `aFileIsNotReadIfItIsNotTheOneThatWasListed`, and `HdfsStorageIT.aBarrierBesideTheStoreWritesToTheStore`.

**Cost.** Two barriers for each location outside the inbox, and two calls for each file. Not measured.
