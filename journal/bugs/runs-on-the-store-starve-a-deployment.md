# Runs on the store starved a deployment

**Found by** an independent trial of the known losses and hangs.

**How it showed.** With `run STORE` every few seconds, each try at the cutover was overtaken.

**Cause.** The run lock is one process's.

**Fix.** A `run` that finds [a recent claim of the cutover](a-cancelled-job-goes-live-and-batches-lack-its-field.md) waits while the build lives, for at most about ten minutes.

**Test.** `LiveJobTest.aRunWaitsOnceAnotherProcess…`.

**Cost.** Such a run waits for the last round of catching up.
