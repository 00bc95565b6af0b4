# Clean-up followed a link that was swapped in

**Found by** an independent trial of the known holes.

**How it showed.** A folder in the trash was replaced by a link while clean-up was paused, and a file outside the store was deleted.

**Cause.** Clean-up looked for links, and then deleted by path.

**Fix.** `Trash` opens each folder from the one before it without following a link, and deletes and moves by that descriptor. Java can do that only on Linux; elsewhere the gap remains.

**Test.** `TrashTest.nothingBehindTheLinkIsDeleted`.

**Cost.** A few more calls for each folder. Not measured.
