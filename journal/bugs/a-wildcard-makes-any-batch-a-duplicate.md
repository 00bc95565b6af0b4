# A wildcard made any batch a duplicate

**Found by** an independent trial of the fixes to late copies.

**How it showed.** `submit --id daily "inbox/tuesday-*"` exited with 0 as a repeat of Monday's batch, and read nothing.

**Cause.** A shell leaves a wildcard unexpanded once the first try has taken its files, so any wildcard counted as a repeat.

**Fix.** The receipt notes up to eight of the paths. Each must match a given path, each given path must match one of them, and none may match anything that is still there.

**Test.** `RepeatTest.aWildcardProvesARepeatOnlyIfItStandsForWhatWasTaken`.

**Cost.** A longer receipt for an inbox batch. A true repeat with a pattern that the sample misses is refused, with word that the batch stands.
