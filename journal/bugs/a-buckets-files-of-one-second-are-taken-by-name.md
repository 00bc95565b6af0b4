# A bucket's files of one second were taken by name

**Found by** an independent trial of platforms.

**How it showed.** Where a bucket lists whole seconds, as Amazon's does, `part-9` undid `part-10`, which was put 0.3 s later.

**Cause.** Ties of time were broken by name. [The earlier fix](a-source-takes-one-seconds-files-by-name.md) helped only servers that list milliseconds.

**Fix.** Files with the same time in whole seconds share a batch, and `TiedFiles` compares their parsed keys. The source stops if they disagree on a key whose lines have no order of their own. Stopping at every tie would refuse each parallel export, and sorting numbers in names would be another guess. A producer whose names do sort needs a way to say so once, which is `sorted_names`. [Finer times](files-of-one-tick-were-taken-by-name.md) came later.

**Test.** `FolderOrderTest.filesOfOneSecondStopTheSourceOnlyIfTheirOrderMatters`, and the two tests after it.

**Cost.** The leader reads the keys of tied files once for each 4 million lines per GB of its heap. Such files are never divided among batches.
