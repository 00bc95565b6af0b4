# An erasure-coded inbox file was lost with two disks

**Found by** an independent trial of the core on HDFS.

**How it showed.** A file under XOR-2-1 was taken over in place. Two lost disks destroyed the accepted batch.

**Cause.** The three locations of a striped block were counted as replicas.

**Fix.** Such a file is copied, and the store's own files are replicated whatever their folder's policy.

**Test.** `HdfsStorageIT.anErasureCodedFileIsNotTakenForAReplicatedOne`.

**Cost.** One more call for each inbox file, and the copy. Not measured.
