# A walk whose files were read by another path mixed rows

**Found by** an independent trial of the fixes around what a job reads.

**How it showed.** A step walked a folder, and read each file by its absolute or real path. A file was added to a subfolder, and the next version had rows of both states.

**Cause.** A file was matched with its walk by the spelling of its path.

**Fix.** A walk is also known by its absolute, normalized and real paths.

**Test.** The script of this name.

**Cost.** One look at the disk for each walk.
