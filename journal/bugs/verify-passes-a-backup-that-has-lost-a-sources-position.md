# Verify passes a backup that has lost a source's position

**Found by** an independent trial of the design.

**How it showed.** The restored source demanded `--reload`.

**Cause.** No check read the marks.

**Fix.** [One inventory and one checker](../replay-and-inventory.md) serve `backup`, `restore` and `verify`.

**Test.** Only the script of the trial so far.
