# Verify passes a backup that cannot be restored

**Found by** an independent trial of the design.

**How it showed.** `verify` passed a damaged basis of a pending marker, and `restore` refused it.

**Cause.** Each had its own list.

**Fix.** [One inventory and one checker](../replay-and-inventory.md) serve `backup`, `restore` and `verify`.

**Test.** Only the script of the trial so far.
