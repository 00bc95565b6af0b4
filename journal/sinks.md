# Sinks and named consumers

## The problem

In a trial, a follower that was down for 11 seconds lost its version and had to reload. It wrote its DDL by hand, and got 38.5 MB of changes for a table of 31.9 MB.
Every team would write that follower, and few would make it safe against a leader that freezes and wakes.

## What was decided

**The target keeps the checkpoint.** A *step* replaces it twice, each time on condition of its old value: when the step begins, and when it commits. Steps are numbered, and the number is the fencing token.
The store's consumer only holds back clean-up. These options were reasoned about, and not built:

| option | why not |
| --- | --- |
| Keep the position, or the unfinished step, in the store | A restored store would take a half-written target for a clean one, and a restored target would skip versions. |
| The version's number as OpenSearch's external version | A rebuilt store counts from 1 again, and a reload repeats a version. |
| After a crash between versions 5 and 7, send the changes from 5 to 9 | A key that 7 changed and 9 changed back is not among them, and keeps 7's row. |
| Finish 5 to 7 first | A row of version 7 that the target refuses then stops the sink for good. So the next step sends both 5 to 9 and 7 to 9. |
| Real deletes in OpenSearch | It forgets their versions after a minute, and a late write then brings the document back. They needed [another fence](opensearch-deletes.md). |
| Prepared transactions for PostgreSQL's writers | They are off by default, and do not commit at one instant. Staging tables serve small and large steps alike. |
| Always swap a reloaded table by renaming | That loses views, grants and indexes. A load with the same columns is merged instead, in the same one transaction. |
| Let the target find a key that is not unique | With external versions OpenSearch cannot. So each new key is looked up in the version's table. |
| Run a backup's sinks as soon as it is served | A test of the backup would replace the production index. |

A step of under 4 MiB stays on the leader, because background work on Spark takes turns, and a tick would wait for a deployment. Larger steps run in waves, so that a deployment does not wait for a load.

## Measured

All are single runs of `webindex` on a local cluster with HDFS. Each tick changes about 420 pages, as one does at a million pages.

| target | pages | machine | first load | lag: first tick; later ones |
| --- | --- | --- | --- | --- |
| OpenSearch, `pages` and `domains`: 2.5 million rows | 1,000,000 | 32 quiet cores, 12 workers | 25 s | 1.7 s; 0.6 to 1.2 s |
| PostgreSQL, all tables: 55 million rows | 1,000,000 | the same | 99 s | 2.3 s; 1.8 to 2.3 s |
| OpenSearch, all tables: 1.4 million rows | 20,000 | 32 cores at a load of 120, 4 workers | 38 s | 8.3 s; 2.8 to 4.2 s |
| PostgreSQL, all tables: 6.3 million rows | 100,000 | the same | 14 s | 6.6 s; 2.8 to 3.6 s |

The first row is `qa/connector-tests/lag opensearch 1000000 pages domains`. OpenSearch with all tables at a million pages has not been measured.
In a tick, PostgreSQL's merges took 0.6 to 0.8 s, on one core. The rest is mostly the leader's reading from HDFS, which has no cache on this path.

## Where the tests strike

The tests held a writer after a count of messages. Fixes added nine messages to a PostgreSQL step, and `PostgresSinkIT` silently came to hold it before its transaction.
`SinksOnAClusterIT` was thought to have moved as well. Traces of 0.3.0 and of 0.3.1 showed that it had not, since the new messages come after its holds. Both now find their places by what is sent.

| hold | count in 0.3.0 | place |
| --- | --- | --- |
| PostgreSQL, small step | 30 | the lock on the first staged table, after the checkpoint's update |
| PostgreSQL, cluster's load | 200 | 6.6 MB into the workers' `COPY` |
| PostgreSQL, cluster's step | 45 | the login of the eighth writer, before its session has the step's name |
| Iceberg, cluster's load | 26 | the first writer that opens its second table |
| Iceberg, cluster's step | 14 | the last of four writers opens its table |

## What failed

- **The first load of a million pages into PostgreSQL had not ended after 450 s.** `writer <> ALL (?::bigint[])` parsed the list of writers again for each row, and that list grows with the load.
  At 100,000 pages it took 20 s of 35. The sink now counts rows by writer, and deletes only those of a writer that does not count.
- **OpenSearch's sink knew its indexes by their names alone.** An independent review showed that it deleted a user's copy named `restored_…` as an unfinished load. An index now also needs the alias that was made with it.
- **One URL with U+0000 stopped PostgreSQL's sink** until somebody deleted that page. To replace the character with U+FFFD could merge two keys, so it is escaped.
- **A test saw two versions in PostgreSQL.** It read two tables with two statements, and the commit fell between them. It now joins them in one.
