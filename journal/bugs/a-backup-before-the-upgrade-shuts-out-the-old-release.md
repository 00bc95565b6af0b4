# A backup before the upgrade shuts out the old release

**Found by** an independent trial of old bugs.

**How it showed.** The old release could open neither the store nor its backup.

**Cause.** The pin raised the format, and the charter had the new one.

**Fix.** A store of an earlier format is read without a pin, and its backup keeps that format. If the store changes meanwhile, the backup is refused.

**Test.** Only the script of the trial so far.
