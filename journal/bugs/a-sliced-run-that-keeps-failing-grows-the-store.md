# A sliced run that kept failing grew the store without bound

**Found by** an independent trial of the cluster.

**How it showed.** A store of 27 MiB had 152 MiB after five failed tries, and `clean` freed nothing.

**Cause.** A shared draft kept the files of every failed try.

**Fix.** A draft or branch is given up once more of its bytes follow its last checkpoint than precede it: see [the decision](../slices-and-full-disks.md).

**Test.** `SliceSizesTest.failedTriesDoNotPileUpBesideTheCheckpoints`.

**Cost.** A long fault can cost the saved slices. A failed try reads the status of each of the draft's files.
