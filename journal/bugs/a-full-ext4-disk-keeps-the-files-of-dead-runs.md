# A full ext4 disk kept the files of dead runs

**Found by** an independent trial of the local disk.

**How it showed.** `run` and `clean` left a killed run's draft, and a first run that failed could not delete its own.

**Cause.** To free a draft began with making a folder, the marker or `.trash`, which on ext4 takes a block.

**Fix.** `init` makes the reserve, and the marker may spend it. A folder that cannot go to `.trash` is renamed where it is.

**Test.** `FullDiskTest.aDeadRunsFilesGoThoughItsMarkerHasNoRoom` and `foldersGoThoughNothingCanBeMovedIntoTheTrash`.

**Cost.** None measured.
