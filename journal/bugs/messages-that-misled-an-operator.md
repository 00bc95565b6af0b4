# Messages that misled an operator

**Found by** an independent trial that put 0.3.0 into service by its documents.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `clean --keep 1` freed nothing on a full disk, and did not say why | A lagging sink kept the versions | It names who lags at the oldest kept version | `OperatorsMessagesTest` |
| After `backup --partitions`, a lag of two versions was "past its limit" | A missing version was taken to have that one cause | It says that the version is gone | the same |
| `restore` counted four batches for two | A replay saves sources' positions as batches | It says how many those are | the same |
| A source that refused revisits named no file, and advised options of `submit` | Both shared one text | `RevisitAdvice` | `RecrawlTest` |
| A rebuilt store's sink was told to drop the old store's tables | Only Iceberg's message named `owner=` | All three do | `SinkContract` |
| PostgreSQL's error ran into our advice on the password | Not all of its errors end in a full stop | One is added | `PostgresSinkIT` |

**Cost.** None.
