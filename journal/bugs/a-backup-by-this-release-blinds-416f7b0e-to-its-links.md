# A backup by this release blinds `416f7b0e` to its linked folders (open)

**Found by** an independent trial of the repairs of restores.

**How it shows.** This release backs up a store that `416f7b0e` serves, and whose `input/` is a link. Until that build next writes to the store, it takes a plain copy for the original, whose input it then deletes. It also refuses a store that was once moved.

**Cause.** The backup's pin rewrites the owner's mark with the device and paths that `71133867` and `69f4c56a` added, and the earlier build cannot parse that. So those fixes caused it.

**Fix.** None was tried, for lack of time. The new fields could go into a second attribute.

**Test.** The script of this name, as an expected failure.
