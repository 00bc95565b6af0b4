# A disk that was rolled back used version numbers again

**Found by** the author of [the fix for plain copies](a-restored-plain-copy-uses-version-numbers-again.md).

**How it showed.** A store's volume was put back to a snapshot. A follower that had seen version 3 got the changes since another version 3.

**Cause.** The store is then bit for bit what it once was, so no mark inside it can tell.

**Fix.** A process that publishes notes the number outside the store, in its user's state folder (`VersionHighWaterMark`). If a store's next number has been noted, it jumps as a copy does.
That also covers files that `distcp -update` writes over their original, and a copy without a mark that takes its original's place, if the same user and machine publish next.

Still open: the notes may be rolled back too, as with a whole virtual machine, or be out of reach, as in a new container (`a-machine-that-is-rolled-back-uses-version-numbers-again`).
No fix is possible while versions count on by one. Take a machine that is suspended at version 1 and resumed an hour later, and one that publishes 2 and 3 in that hour and is then put back to the same snapshot. All that a process can read, the clock included, is the same in both.
The first must publish version 2, so the second does too, and the follower sends nothing but a number. To take every number from the clock would break all clients that ask for the version before or after another.
A token beside the number would protect only clients that are rewritten to keep it. A jump after each boot would give every store numbers of 16 digits, and miss a snapshot that includes memory.
A process that is killed between its commit and its note also leaves that one number unnoted.

**Test.** `RolledBackDiskTest`.

**Cost.** One empty file for each store under `~/.local/state/deltaforge/published`, which stays when the store is deleted. One is made and one deleted for each version, without a sync; not measured.
