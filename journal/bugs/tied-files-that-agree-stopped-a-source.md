# Tied files that agree stopped a source

**Found by** an independent trial of [the check of equal times](files-of-one-tick-were-taken-by-name.md).

**How it showed.** Two files of one time both had `a=1` and then `a=2`, as overlapping logs do. The source stopped, though either order gives `a=2`.

**Cause.** Every line of a later file was compared with the first file's last line of that key.

**Fix.** `TiedFiles` compares only each file's last line of a key.

**Test.** `FolderOrderTest.onlyTheLastLineOfAKeyInEachTiedFileCounts`.

**Cost.** The check holds 40 bytes for each slot, and not 28.
