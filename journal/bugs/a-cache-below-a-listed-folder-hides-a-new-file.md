# A cache below a listed folder hid a new file

**Found by** an independent trial of the fixes of what a job is seen to read, which had brought it.

**How it showed.** A step listed `rules/` and made `rules/cache/v1`. A new rule then mixed rows.

**Cause.** Each folder that `mkdirs` made counted as written, which made the listing of `rules/` the job's own.

**Fix.** The topmost of the folders above does not count, so the folder that was there is still compared.

**Test.** `RedeployTest.aFolderThatItMakesBelowOneThatItListsHidesNoNewFile`, and the script of this name.

**Cost.** None that we know of.
