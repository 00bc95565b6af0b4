# The loss of the batch log's newest entry dropped its batch unnoticed

**Found by** an independent trial of the documented limits.

**How it showed.** With that file deleted, `run` and `verify` exited with 0, and a confirmed batch was gone.

**Cause.** The head was the last filled slot, and nothing else recorded it.

**Fix.** Before it answers, the winner of an entry with batches puts an empty witness beside it. The listing that finds the head counts witnesses, so a missing entry is damage. The message names the way to accept the loss.
A witness that cannot be written fails no batch, since that is accepted by then. A whole lost epoch takes its witnesses with it, and the other three logs have none.

**Test.** `LostEntryTest`.

**Cost.** One more put for each entry with batches, which concurrent batches share.
