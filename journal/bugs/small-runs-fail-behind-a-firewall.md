# Small runs failed where a firewall dropped the workers' ports

**Found by** an independent trial of the platforms.

**How it showed.** Each `run --spark` waited 15 s, and failed with "No worker answers".

**Cause.** A link counted as in reach for its first 750 ms, before it had connected.

**Fix.** A worker is in reach once it has been heard. A new leader waits up to 3 s for the first.

**Test.** `WorkerWorkflowTest.aWorkerThatHasNeverAnsweredIsNotInReach`.
