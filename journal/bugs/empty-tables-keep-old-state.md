# A job whose tables were all empty kept the state of every old version

**Found by** `KeptVersionsTest`, when semi joins were first drawn among the other steps. Its generator was changed then, and the cause not sought.

**How it showed.** With semi joins drawn anywhere again, 2 of 60 seeds failed the check that clean-up had freed an old version's files. No answer was wrong.

**Cause.** Those seeds' semi joins let no row pass. An empty table has no set in the state, and `TableDelta` recorded no delta if there were no sets. Without a delta, the version before keeps all its files until it expires.

**Fix.** A version with tables gets its delta even if they are all empty.

**Test.** `KeptVersionsTest.soDoesEveryVersionOfAJobWhoseTablesAreEmpty`. That class and `RandomPipelinesTest` also have new seeds that draw semi joins anywhere; the earlier seeds keep their pipelines.

**Cost.** None.
