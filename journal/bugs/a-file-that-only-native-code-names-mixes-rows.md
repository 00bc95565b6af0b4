# A file that only native code names mixes rows (open)

**Found by** the fix of [a file that a step names for native code](a-file-that-a-step-names-for-native-code-mixes-rows.md), as what that leaves.

**How it showed.** Native code reads a model from a path that no string of the step gives. The model is replaced, and a version has rows of both.

**Cause.** No call of the JVM shows the read.

**Fix.** Open. Comparing the files that the step names ended the other cases. To treat native code like [a program](a-file-that-another-program-reads-mixes-rows.md) would give only full runs to each job that uses Snappy or zstd. To see the read itself takes a tracer of system calls or a preloaded library on every worker.

**Test.** The script is expected to fail.

**Cost.** None.
