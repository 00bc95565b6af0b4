# A root that may not change owners could not write

**Found by** an independent trial of the fixes to clean-up.

**How it showed.** Root without `CAP_CHOWN`, as in a container, failed with "Operation not permitted" on another user's store, although the modes allowed the write.

**Cause.** An earlier fix has root give what it makes to the store's user, and let that refusal end the write.

**Fix.** Such a root goes on like any other user.

**Test.** The script of this name in `qa/defects`, which needs root.

**Cost.** None.
