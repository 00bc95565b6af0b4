# One step under a fast clock stopped the Iceberg sink

**Found by** an independent trial of other systems' contracts.

**How it showed.** After a step that was a day ahead, syncs and reloads failed with a raw exception.

**Cause.** Iceberg refuses a change that is over a minute older than its logs.

**Fix.** In a folder or bucket, the logs' future times are put back to now. No request changes a catalog's logs, so there the sink names the table, the time at which it goes on, and the way out.

**Test.** `IcebergFolderIT.aStepUnderAFastClockStopsNoLaterOne` and `IcebergSinkIT.aTableOfTheFutureIsNamedAndLoadedOnceItIsDropped`.

**Cost.** A writer cannot tell which clock was wrong. So a slow one now dates recent entries back, which affects queries by time, but none by tag.
