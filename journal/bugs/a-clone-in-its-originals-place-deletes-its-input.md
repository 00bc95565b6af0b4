# A clone in its original's place deletes its input (open)

**Found by** the author of [the fix for a clone that is mounted elsewhere](a-clone-that-goes-on-first-deletes-its-originals-input.md).

**How it shows.** A store with a linked `input/` is cloned block by block, and the clone is mounted in its place. Its clean-up deletes files that the original, when it is put back, still names.

**Why no fix is possible.** Take two histories. In one the volume is unmounted and mounted again, as at each reboot. In the other the clone is mounted instead. Every byte of the store and of the linked folder is the same in both,
and so are the inodes, times, path and file system's UUID; the device number is whichever is free. So a process does the same in both, and in the first it must start and clean up without an operator.
A disk's serial number is out of reach in containers and under LVM, and a cloned virtual machine may keep it. The same holds for a clone that gets its original's device number at another path, which is a rename.

The clone is the store from then on, and has lost nothing. The original refuses to change anything.

**Test.** The script of this name, which is expected to fail.
