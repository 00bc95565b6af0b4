# An outage of DNS failed a sound deployment

**Found by** an independent trial of the core.

**How it showed.** Executors started while the NameNode's name did not resolve. A deployment that was being built failed for good, with "Check the URL".

**Cause.** A store that cannot be opened counts as bad usage, which is never retried. But an executor opens only a location that the driver has opened already.

**Fix.** On an executor that failure is `UNAVAILABLE`. So the task is tried again, and a build starts again.

**Test.** `ExecutorResourcesTest`, and the script of this name.

**Cost.** If executors lack the settings for HDFS, a build goes on trying until that is mended or it is cancelled. A command that cannot resolve its own `hdfs://` URL still exits with 2, since it cannot tell an outage from a typing mistake.
