# A token that is renewed during a run fails it (open)

**Found by** an independent trial of what a job is seen to read.

**How it shows, and why.** A costly function reads a token through a helper that a step also calls, and that has an object in a static field. `SharedMethods.mayHoldData` takes that for a cache, so a renewal stops the run. That fix stays, since the old bug mixed rows.

**Fix.** None has been tried yet. Tell a cache from a parser, or compare only a file that a step's call could have got.

**Test.** The script of this name, which is expected to fail.
