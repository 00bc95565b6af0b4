# An undone batch that cannot be opened stops every run (open)

**Found by** an independent trial of the check of revisits.

**How it shows, and why.** A run now reads the payload digests of batches that a snapshot or rollback has undone. If such a file cannot even be opened, each run fails until it is deleted. That fix stays, since the old bug left a stale page.

**Fix.** None has been tried yet. Read no undone part that has no digests.

**Test.** The script of this name, which is expected to fail.
