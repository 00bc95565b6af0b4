# A corrected file in a watched folder undoes newer files

**Found by** an independent trial of the documented limits, and again by one of a new user.

**How it showed.** The operator corrected a bad line, as the manual says. The file was then taken after the newer files that had waited for it.

**Cause.** Files were sorted by their present time, which the edit renews.

**Fix.** A source that stops saves the places of all finished files that wait. A taken file's mark has its place, for a replay or reload.

**Test.** `FolderOrderTest.correctedFilesKeepTheirPlacesAheadOfThoseThatWaited`.

**Cost.** A stopped source commits a batch without records whenever more files have arrived.
