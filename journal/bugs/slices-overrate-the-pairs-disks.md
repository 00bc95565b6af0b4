# Slices overrated the pairs' disks

**Found by** reading the code.

**How it showed.** An incremental run or a slice could take a quarter of all workers' free scratch disk. But only the pairs run it, and they keep a piece twice, or three times on the grid. Such a run would fill the disks, fail, and only then take smaller slices.

**Fix.** A runner says which share of the room one copy has (`scratchShare`), and `RunSize` sizes incremental runs and slices by it. A full run that fits on Spark in one piece stays whole.
The blocks of a failed first try are a fourth copy on one worker, which the allowance of four bytes for three covers.

**Test.** `ClusterRunnerTest.aRunOnThePairsHasOnlyTheirDisksAndKeepsEachBlockTwice`.

**Cost.** Where the disks are the limit, slices are two or three times as many, and more with spare workers.
