# Where the manual of 0.4.0 contradicted itself

An independent reading listed what the documents promise, and found fifteen pairs that disagreed. Each was checked against the code. In none was the product at fault, so only words changed.

| the loose words | what holds |
| --- | --- |
| readers never see partial output | true of the store and PostgreSQL. OpenSearch has no transaction, and Iceberg's tables are joined by tag. The README now says so |
| no one record can stop the maps | within the quarantine's limits, which keep a broken job from emptying the tables |
| service returns once faults end | not if HDFS has lost blocks. The backup and the run that never ended were bugs, and are fixed |
| an exported input gives the same tables | the export has no saved answers, so a costly map is asked again |
| answers are saved for good | a full run erases the unused ones, since they can quote an erased record |
| a stalled call fails after ten budgets | 45 in a costly map |
| only two operators keep a key in one task | loops do too |
| memory does not grow with the records | it does with one key's messages in a loop, and with a lake's equality deletes |
| `source remove` forgets | the position stays, so that a source can be changed |
| the cache has 6 GiB, or 8 | it has 8, and tables may take three quarters |

Five needed no change:

- Each write needs three DataNodes, so a cluster needs four to spare one. A local cluster starts enough DataNodes whatever `--workers` says.
- A full run erases what a later revision has taken out of a record. A dropped *field* stays until its record is sent again, as the page on security says.
- The first plan switched to a full run at 25% of changes. The engine switches where it measures the costs to be equal, which is near 65% for `webindex`.
- The first plan has 1,000 machines. This release ran on 500, and the manual claims no more.
- An accepted batch is discarded only by an operator's `--confirm`, and a quarantined record is kept.
