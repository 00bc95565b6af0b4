# Input checks keep retired jobs in the heap

**Found by** an independent trial of the known hangs.

**How it showed.** A check kept a helper in a `ThreadLocal`, and the server ran out of memory after six deployments.

**Cause.** Checks ran on the threads of the HTTP server and of ingest, which outlive any job.

**Fix.** They run on `CheckThreads`, which are replaced when the jobs change.

**Test.** `InputCheckThreadsTest`.

**Cost.** One hand-over between threads for each chunk of an input that has checks; not measured.
