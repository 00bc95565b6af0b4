# A variable that a record picks from a copy of all mixes rows (open)

**Found by** an independent trial of what a job is seen to read.

**How it shows, and why.** A step picks from a map of all environment variables by a name that no literal gives, so a new value goes unseen.

**Fix.** None has been tried yet. Give the job a map that notes what is asked of it.

**Test.** The script of this name, which is expected to fail.
