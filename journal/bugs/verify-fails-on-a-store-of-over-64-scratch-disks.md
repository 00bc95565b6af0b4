# `verify` failed on a store of over 64 scratch disks

**Found by** an independent trial of the fixes to slices.

**How it showed.** A run built a store under a small `run-bytes-per-core`, and `verify` filled the same scratch disk.

**Cause.** Both shrink their slices three times, but a run starts from that setting, and `verify` from the whole.

**Fix.** Tries that are larger than a run's do not count. Starting from a run's size would make `verify` write where it need not.

**Test.** `SliceSizesTest.verifyTriesSlicesAsSmallAsThoseOfARun`.

**Cost.** A few more tries before `verify` gives up on a full disk.
