# A worker stalls if its collector gets no thread (open)

**Found by** the trial of [the fix for failed starts of threads](one-failed-thread-start-left-a-server-unable-to-read.md).

**How it showed.** After a moment without threads, reads worked, but uploads and runs got no answer. The worker's one `GC Thread` used a whole core.

**Cause.** Java 17's parallel collector starts its threads when a collection first needs them. If one fails to start, that collection never ends. A program of one line that only allocates hangs the same way, and does not under G1.
A silent worker that computes may be in a long collection, so `ChildProcess` waits five minutes before it replaces it. We read that limit, and did not wait for it. A command that hangs so itself must be ended by hand.

**Way out.** `DELTAFORGE_JAVA_OPTS=-XX:-UseDynamicNumberOfGCThreads` starts them all with the JVM. With it, the server recovered in all ten trials, and lost no accepted batch.

**Why that is not the default.** Every collection then uses every thread. That changes what a small heap on a large machine costs, and when it counts as full, on which the blaming of records depends. We had not measured either by the release.

**Test.** The script `a-worker-stalls-if-its-collector-gets-no-thread`, which is expected to fail. Its control has that option.
