# A folder that is mounted into two stores loses input

**Found by** an independent trial of the journal's leads.

**How it showed.** A copy's clean-up deleted its original's input.

**Cause.** A bind mount from the same file system has the same device.

**Fix.** Folders that `/proc/self/mountinfo` lists are refused too. See [the design](../store-identity.md).

**Test.** `OwnershipTest`.

**Cost.** Such a store can only be read and backed up.
