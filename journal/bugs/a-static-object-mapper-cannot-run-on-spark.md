# A static ObjectMapper could not run on Spark

**Found by** an independent trial of the fixes for changed jobs.

**How it showed.** With executors that had fewer processors than the driver, every run failed. The comparison on workers had brought that in.

**Cause.** The caches of Jackson and Caffeine size their buffers by the processors, and all their fields were compared.

**Fix.** Runs leave out the objects and static fields of a library's class that asks for the processors or the heap (`MachineSized`). Signatures still have them.

**Test.** `RedeployTest.aLibraryThatSizesItselfByTheMachineDoesNotStopAWorker`.

**Cost.** A run does not notice other entries that `define` has put in such a cache.
