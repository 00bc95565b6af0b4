# `log` asked four times whether each version had expired

**Found by** [a trial of the limits](../pushing-the-limits.md).

**How it showed.** With 10,000 kept versions on S3, `log` of a quiet key took 228 s.

**Cause.** Each step looked its two versions up twice, and each lookup asked the storage whether clean-up had taken that version. On S3 one such look is three requests.

**Fix.** `RowHistory` asks once for the oldest kept version, and again only before it shows a change. A read that misses a file still finds out that its version has expired.

**Test.** `ManyVersionsTest.theLogOfAQuietKeyDoesNotAskForEachVersionWhetherItHasExpired` counted 3,198 calls for 400 versions. `aLogEndsWhereCleanUpHasOvertakenIt` holds what must not change.

**Gain.** With 1,080 versions on MinIO, a new server and three busy cores, it took 27.8 and 21.2 s before, and 11.6 and 10.2 s after. We did not repeat it with 10,000.
It still reads one version after another, each entry twice: once for its summary, and once for its delta.
