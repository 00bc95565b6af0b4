# A shallow walk above the store failed every run

**Found by** an independent trial of the comparison of what a job reads.

**How it showed.** A step walked the top of the folder that held the store, and each run said that it had changed. In a tree of over 4,096 names, a new file went unseen (`a-file-added-to-a-large-walked-folder-mixes-rows`).

**Cause.** All names below a walked folder were hashed, whatever the depth, and a large tree counted only as large.

**Fix.** Only the top counts, and the folders above a file that is read.

**Test.** `RedeployTest.aJobMayWalkTheTopOfAFolderThatHoldsItsStore`, and both scripts.

**Cost.** A new file in a subfolder of which none was read went unseen, until [each folder that a walk enters counted](a-walk-that-reads-only-names-mixes-rows.md).
