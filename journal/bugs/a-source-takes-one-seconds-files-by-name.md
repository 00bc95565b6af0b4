# A source takes one second's files by name

**Found by** an independent trial of outside contracts.

**How it showed.** `batch-9` undid `batch-10`, which was put 0.3 s later.

**Cause.** The listing's time was cut to seconds.

**Fix.** Only the object's id is made from whole seconds. Amazon lists no finer time, so ties there go by name.

**Test.** Only the trial's script, on MinIO. The tests' S3Proxy showed no finer time than seconds.

**Cost.** None.
