# Automatic quarantine fails a run beside a new input

**Found by** an independent trial of the operator's tools.

**How it showed.** A batch for an input of the job being built arrived while a run was quarantining. The run failed as bad usage.

**Cause.** The phase that borrows other jobs' inputs lay outside automatic quarantine, and so never saw the batches that this took in later.

**Fix.** The two phases have changed places.

**Test.** `QuarantineBesideABuildTest`.

**Cost.** None.
