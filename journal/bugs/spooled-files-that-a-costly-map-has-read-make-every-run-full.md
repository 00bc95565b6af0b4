# Spooled files that a costly map has read make every run full (open)

**Found by** an independent trial of what a job is seen to read.

**How it shows, and why.** It has the cause of [the renewed token](a-token-that-is-renewed-during-a-run-fails-it.md): files that such a helper has read count as changed once they are removed.

**Fix.** None has been tried yet. The same as there.

**Test.** The script of this name, which is expected to fail.
