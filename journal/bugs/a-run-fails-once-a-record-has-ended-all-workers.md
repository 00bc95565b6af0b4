# A run failed once a record had ended all three resident workers

**Found by** an independent trial of the admitted limits.

**How it showed.** A record filled the heap. To name it cost all three workers, and the run got 503, though Spark was idle.

**Cause.** Dead owners stay listed for a while, and a run on them had no other place to go.

**Fix.** After two lost workers, or 10 s without any, the leader [hands the run to Spark](../handover.md).

**Test.** `HandoverTest`.
