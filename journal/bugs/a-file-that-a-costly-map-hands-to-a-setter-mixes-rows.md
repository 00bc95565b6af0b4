# A file that a costly map hands to a setter mixes rows (open)

**Found by** an independent trial of what a job is seen to read.

**How it shows, and why.** A costly function loads a file and keeps it for a step through a setter. The read is not taken for shared, so an edit goes unseen.

**Fix.** None has been tried yet. `SharedMethods` should follow a stored value through calls.

**Test.** The script of this name, which is expected to fail.
