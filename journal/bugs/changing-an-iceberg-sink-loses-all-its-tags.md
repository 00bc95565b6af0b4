# Changing an Iceberg sink lost all its tags

**Found by** an independent trial of the sinks.

**How it showed.** The lake's version expired while the sink was removed and added again. Only the newest tag was left.

**Cause.** An expired version was taken for one of another history.

**Fix.** It is of this history if the checkpoint names this store's home, which a restore changes. A hold by the new sink would come too late for a version that expires while there is no sink.

**Test.** `IcebergSinkIT.tagsStayThoughTheirVersionsExpireWhileTheSinkIsChanged`.

**Cost.** None. The tables are still loaded again.
