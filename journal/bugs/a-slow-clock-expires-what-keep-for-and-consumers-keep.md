# A slow clock expired what `--keep-for` and consumers keep

**Found by** an independent trial of the store's protocol.

**How it showed.** After three runs under a clock that was ten minutes behind, a version that had just been replaced was expired.

**Cause.** A version's age came from its publisher's clock alone.

**Fix.** Clean-up takes the later of that time and the time at which the storage wrote the entry. The leases of branches and of markers' bases still go by their own clock: losing one only repeats work.

**Test.** `VersionsTest.aVersionFromASlowClockIsAsYoungAsItsEntry`.

**Cost.** One more call to the storage for each version whose age is judged. In a copy, ages count from the copying.
