# A build's lease on a lost entry stopped clean-up

**Found by** `RandomLostFilesTest`, once a cutover [no longer took batches along](a-cutover-without-a-server-takes-batches-along.md) and so began at a later version.

**How it showed.** After `repair` had given up an old version's entry, `clean` failed on that entry.

**Cause.** To tell whether a build was overtaken, clean-up read the version that its lease names.

**Fix.** If that entry is damaged, the lease ends as any other does.

**Test.** `RandomLostFilesTest`, with the seed 0.
