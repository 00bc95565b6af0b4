# No task read past the disk cache

**Found by** an independent trial of the repair of damaged bodies.

**How it showed.** With a disk cache, an edit was saved as a difference from a body that was damaged in the store, new keys were packed with a lost dictionary, and a resent record repaired nothing.

**Cause.** `EngineFiles` wraps every file of a task, and did not forward `behindCopy`. The earlier fix was tested below that wrapper.

**Fix.** It forwards the call. `SharedFiles` is the only other wrapper above a cache, and serves only reads and prefetches.

**Test.** `BlobsTest.aRunLetsNoRecordRestOnABodyThatOnlyItsCacheHas`, through a real run.

**Cost.** With a disk cache, each edit that is saved as a difference reads its base from the store, and each task that writes bodies reads the dictionary from there.
