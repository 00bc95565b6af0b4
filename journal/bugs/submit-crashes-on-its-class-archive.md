# `submit` crashed the JVM on its class archive

**Found by** CI, before any release had it.

**How it showed.** Once `submit` asked the kernel for every file's writers, it ended with a `SIGSEGV` in `load_shared_lambda_proxy_class`.

**Cause.** JNA runs `ldconfig` as it loads, and so did the demo that trains the archive. The crash is in a lambda of `ProcessImpl`, a class that the guard rewrites. Presumably Java 17 archives the lambda without its host.

**Fix.** JNA is given an empty search path, and starts no process.

**Test.** `GeneratedCrawlsIT` and `CancelledStageIT`.

**Cost.** None.
