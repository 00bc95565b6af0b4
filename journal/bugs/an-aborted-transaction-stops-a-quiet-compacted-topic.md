# An aborted transaction stopped a quiet compacted topic

**Found by** an independent trial of the fixes to sources.

**How it showed.** `source sync` reported a lost position, seconds after a sync that had found nothing.

**Cause.** Only the process knew of a look that found nothing, so the next one dated a gap from the last message.

**Fix.** Such a look saves its time once the saved one is older than a quarter of `delete.retention.ms`, and than five seconds.

**Test.** `KafkaSourceIT.aLookThatFoundNothingCountsForTheNextProcess`.

**Cost.** By default, a quiet compacted topic makes four versions a day without a change. A new process may stop after three quarters of the retention.
