# The caveats of 0.4.0's defaults

An independent reading of the manual of 0.4.0 listed what can go wrong under default settings. Each item was looked at again for 0.5.0, beside [the contradictions](contradictions.md). No default had to change.
The last column says how far the check went: *ran* on the built command, *code* was read, a *test* exists but was not run for this, or only the *page* was read and judged.

## Fixed

| caveat | today | checked |
| --- | --- | --- |
| Debezium's settings can be confirmed falsely | `source add` checks the connector's own JSON, and a `TRUNCATE` stops the source. What no event shows is [a known issue](../README.md#known-issues) | test: `RequiredSettingsTest`, `DebeziumIT` |
| compaction is switched on while a Kafka source is stopped | the source notices. A false `delete.retention.ms` is a known issue | test: `KafkaSourceIT.compactionThatWasOnOnlyBetweenTwoReadsHidesNoTombstone` |
| a backup may not end | [one walk](bugs/a-backups-time-grew-with-the-square-of-the-kept-versions.md) serves all versions | test: `ManyVersionsTest` |
| a record that fills the heap fails one run | the suspected wait is gone: the pairs count no deaths, and Spark takes the run | code |
| a snapshot is refused after added fields | [it is compared in the live fields](bugs/a-change-of-fields-has-an-equal-snapshot-refused.md) | test: `LiveFieldsTest` |
| a new field that is sent early is dropped | it is kept from `deploy` on. Before that no job has a type for it | ran |

## Loose words

| caveat | today | checked |
| --- | --- | --- |
| an omitted parameter is reset | `deploy` refuses that, unless it names the job anew. The guide now says so | ran |
| your own HDFS needs `synconclose` | our client syncs each block. The setting covers HDFS's own copies and the inbox, as the page now says | code |

## Still open

Under `--every now`, the default hour of versions makes a small store many times as large. It is a known issue, and that hour is what lets a mistake be undone.

## Inherent, or the safer choice

| caveat | why it stays | checked |
| --- | --- | --- |
| clocks, chance, native code and lawless reducers are only partly caught; sampling covers the first maps | no check decides that for all code. A clock in a map stopped the next run, and failed `verify` | ran |
| `aggregate` fills by position | a reducer has no name to match | page |
| without `orderedBy` a late line wins; so does a batch that is sent again under a new id | each has the bytes of a correction | page |
| a null order value wins | it is the way to override. A line that lacks the field is refused | ran |
| inputs that are sent apart are published apart | only the sender knows that they belong together, and `--into` says so | page |
| a dead writer's file looks whole; unseen writers need `renamed=true` | a file that is cut at a line's end equals a shorter one | page |
| a row of totals is a record | it fits the header | ran |
| undeclared fields and dot files are dropped | the first keeps a fetch's time from being a change. The second are checksums and editors' files, as for Spark | ran |
| Parquet's times without a zone are UTC | the file has no zone, and the machine's would make results differ | page |
| a stray file is a source's data | one that does not parse stops the source. One that does equals data | ran |
| deleting a taken file undoes nothing | it equals tidying up | page |
| Kafka's keys across partitions need an order, and not every missed delete shows | the topic has neither that order nor the removed tombstone | page |
| a dead page without links stays; a day of 404s empties the index without a check | no fetch says that it is gone; a 404 is the site's own answer | page |
| `webindex`'s parser is not proven equal to jsoup | tests can only compare | page |
| a costly map's bad answer is kept, and a crash repeats calls | the engine cannot judge an answer, or commit with the service | page |
| a costly call without a timeout waits 15 minutes | it equals a slow call, and `--record-budget` scales the wait | code |
| edited OpenSearch rows need `--reload`; Iceberg's tables must be joined by tag | OpenSearch cannot refuse other writers, and Iceberg commits by the table | page |
| a catalog's compaction makes the sink reload | it moves the rows that the sink deletes by position | test: `IcebergSinkIT.aTableThatSomebodyElseChangesIsLoadedAgain` |
| `at_least` may be 5 s stale; `--keep` alone may leave seconds | neither is a default | page |
| a remade store reuses version numbers, and a restore batch numbers | ids tell them apart | page |
| without a lasting `XDG_STATE_HOME`, a rolled-back disk reuses numbers | that disk equals the earlier store, so the note must lie elsewhere | code |
| an S3 service that breaks `If-None-Match` only under faults; lifecycle rules; `cp` of a live store | they happen outside, and later than any probe | page |
| a snapshot deletes up to half unasked | a short dump equals a real loss. 3 of 4 were refused, and a rollback undid 2 of 4 | ran |
| the inbox's files are deleted; sending `published-…` again undoes later batches | the store has taken them over; a new id is a new batch | page |
| a rollback undoes good batches too; versions expire | it returns to a version, and lists what it undoes. Disks are finite | ran, page |
| your own HDFS needs `least-zones` | with 2 as the default, a cluster of one rack would refuse every write. The launcher sets it | code |
| replace one control machine at a time; a lone master stops | two empty members outvote the third; Spark ends a master without ZooKeeper, and `node` restarts it | page |
| safe mode past 5% of lost blocks | the NameNode cannot tell those from disks that are still starting. HDFS's own default is 0.1% | code |
| `cluster up` restarts no daemon | it is for trying faults, and `node` is for production | page |
| `verify` misses a record that was lost on the way in | it has only the kept input | page |
| even a pin upgrades a store | a pin is a commit. The pins of `verify` and `export` are left out on an older store | code |
| one poison record, or one bad row in SQL, stops all runs | the alternative is to publish without it, which is `--on-poison quarantine`. The failure names the record and the command | ran |
| an OOM kill can take the server; a block slower than 120 s; a hot key in `reduceWhole` or a loop | the cgroup's setting, Spark's timeout, and a function that sees its whole group | page |
| HDFS and Spark's pages are open, and traffic is plain | that takes Kerberos and the team's certificates | page |
| outside Linux all local users read and write | Java cannot ask who owns a TCP socket there. Tokens close it | page |
| readers see parameters and failed keys; writers can test guesses; admins aim connectors; no quotas; jars and `--env` are not encrypted | these are the roles' documented rights, and `--secret` is for secrets | page |
| deleted data lingers, and ids stay for ever; redaction needs `--exact`, and a rollback is none | files never change, so erasing is a run. Counting once needs the ids. A redaction of noise equals noise | page |
| a REST catalog is trusted for the folder | nothing else says where the table lies | page |
| servers may manage all pods of their namespace | a Kubernetes role cannot select pods by label | code |
| old stores keep their mode | their readers may depend on it. A new store has 700 | ran, page |
| a retired source leaves its consumer upstream | the upstream store may be out of reach. A consumer keeps nothing after a day or 10,000 versions | code |
