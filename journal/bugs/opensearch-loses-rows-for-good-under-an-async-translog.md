# OpenSearch lost rows for good under an async translog

**Found by** an independent trial of the connectors.

**How it showed.** A template set `index.translog.durability: async`, and OpenSearch was killed. The checkpoint survived, and its rows did not.

**Cause.** The sink took a confirmed write for a durable one.

**Fix.** The sink makes its indexes with `request`, and loads again one that is found `async`. A flush before the checkpoint would miss a crash between a write and that flush.

**Test.** `OpenSearchSinkIT.rowsOutlastACrashThoughATemplateAsksForAnAsyncTranslog`.

**Cost.** One fsync for each bulk request, whatever the template says.
