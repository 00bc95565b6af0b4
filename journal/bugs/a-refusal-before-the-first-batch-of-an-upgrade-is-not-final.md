# A refusal before the first batch of an upgrade is not final (open)

**Found by** an independent trial of the repairs of sending batches.

**How it shows.** Nothing has been written since an upgrade. A snapshot hangs at a frozen server, and the same command is refused by another. The first wakes and accepts it, which undoes a later batch.

**Cause.** On a store in an earlier format, `Attempt.make` notes a refusal only for a retry, so as not to shut out the earlier release. A command that is run again is no retry.

**Fix.** None was tried, for lack of time. A server could note every refusal, since the earlier release has been stopped by then.

**Test.** The script of this name, as an expected failure.
