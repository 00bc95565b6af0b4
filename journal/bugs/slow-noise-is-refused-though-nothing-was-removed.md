# Slow noise is refused, though nothing was removed

**Found by** a stricter `RandomNoiseTest`, in 4 of 40 seeds.

**How it showed.** A slow upload with noise got 503, since a record "may have been removed". None had been. Nothing is lost, as our clients send the batch again with whole lines.

**Cause.** `Removals` took a published batch whose files or log entry clean-up had taken for one that removes every record. It also forgot what it knew when noise against a newer version came.

**Fix.** A batch without deletes says so in its content, which its receipt keeps for ever. `Removals` reads again what it has passed over. A record that the newest version still has counts as not removed, whatever is unknown. `RandomNoiseTest` no longer allows the refusal.

**Test.** `SlowNoiseTest`.

**Cost.** If a batch with deletes is cleaned up before this process has read it, and a key of the slow upload was edited too, nothing shows that the key was not deleted. That is still refused.
