# `init` failed for a job whose `define` kept a port

**Found by** an independent trial of jobs that hold resources.

**How it showed.** `init` and `deploy` said that the job could not be loaded, as its address was in use or its file was locked. They had deployed it all the same.

**Cause.** They load the job from the given jars, and then from the store. A load may take a port from another of the same job, but that was told by the jars' names, which the store changes.

**Fix.** It is told by their bytes.

**Test.** `SharedJvmTest.defineMayKeepALock`.

**Cost.** Each load hashes its jars once more. Such a job still cannot be inspected, so each change rebuilds all of its steps.
