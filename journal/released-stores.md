# Stores of the releases as fixtures

**The problem.** Upgrades were tested by about twenty scripts that needed four old commits to be built. They ran only in the long suite, and each made one small store for one bug. No test upgraded a store that had everything at once.

**The choice.** [A script](../qa/released-stores/README.md) had each release write three stores, and `ReleasedStoresTest` upgrades all twelve in about 40 s. The oracle is a new store that gets the same commands, and the release's own exports of its versions.
The costly map answers with `System.nanoTime()`, so an answer that is asked for again shows in a table, and the job needs no file to count its calls in.

**What went wrong.**

- The first archives had 3.6 MB each, since a store of `webindex` holds Guava and jsoup. Maven now supplies those two, and the four archives have 1.2 MB together.
- Our first WARC files had no `Content-Length` in their HTTP headers. Release 0.1 accepted them as empty batches without a word, so its fixture had no page from an archive. The comparison with a new store showed it.

**The scripts.** Those whose bug has a JUnit test are deleted, as are those about running beside an old build, and about how earlier releases read a repeated batch. A fixture cannot show a server of an old build that is still running.

## What earlier releases still cost

About 110 places named an earlier release. Those that imitated one, or only improved its data, are deleted:

| gone | in its place |
| --- | --- |
| The parsers' modes for 0.2 and 0.3.0, which served only to compare repeats | A repeat that reads otherwise now is refused, and told that the first batch stands |
| The search for the answers of unlabelled costly maps, by trying plan hashes | Such a job stops, and its first label adopts the answers on the operator's word |
| The pass that moved large quarantined bodies of format 2 into blob files | They stay in their rows, which every reader handles. A compaction holds one for each segment |

Most of the rest are defaults for absent fields in immutable entries. A migration could end those only by rewriting kept versions, pending batches and archived ids, and an old backup would need it before it could be read.
So `FormatUpgrade` remains the one step that changes an old store, and lies with the logs that it guards. An `upgrade` command in a module of its own was sketched and not built: it would have had about as many lines as it replaced.

## Upgrading from 0.3.1 as a user

The fixtures hold stores, but no programs, clusters or habits. So before 0.4.0 the real 0.3.1 was built, and its manual was tried on the new build, from both archives and without root.

| tried | result |
| --- | --- |
| its 31 examples of the API and of types | give the rows that it shows |
| its other Java snippets, its example jobs and its sample sink | compile |
| its Python client and that client's tests, against a new server | pass. It takes the new error `SEALED` for an outage, and tries another server |
| every option of every command, every route and parameter, and every public signature of the API, the client and the test kit | 9 options and 4 parameters are gone, and `call` is required. Each has a step in the changelog. The other removals were never in the manual |
| a server with a folder source, sinks to PostgreSQL and Iceberg, and a pending batch, whose upgrade was killed 18 times at growing delays | all four tables equal a new store's, also in both sinks. Seven kills came before it had deployed or accepted anything |
| stores on MinIO: one in use, one restored, one that had never run, and a backup that catches up from the upgraded store | go on; the three that were checked verify |
| its tutorial's project, with the new `maven/`; a built checkout that moves to the new source | build and pass |
| a launcher's cluster on one machine with pending batches, also with `ingest = ""` | starts on its old disks, and verifies |
| such a cluster of six workers, given three zones at its upgrade | every old block lay in three zones at the first look |

The last row corrected a guess. A draft of the changelog said to run `cluster balance` after adding zones, but that command moves blocks only by how full the disks are. It is the NameNode that spreads them, as it starts.

Not tried: a cluster of several machines, YARN or Kubernetes, and kills beside Kafka or OpenSearch.

## Upgrading from 0.4.0 as a user

The real 0.4.0 was built, and its manual was tried on the build of 0.5.0.

| tried | result |
| --- | --- |
| its examples of the API and of types, which are unchanged | give the rows that it shows |
| its other Java snippets, its example jobs and its sample sink | compile |
| its tutorial, with its jar: on a new store, on its own store, and on a new cluster; the project with the new `maven/`; "How it works" | pass |
| its Python client and that client's tests, its Java client and its `status`, against a new server | pass. The two tests that need `pyarrow` were not run |
| its store of the guide's views | goes on, takes the file again, and verifies |
| every documented command, option, setting and route, and every public signature of the API, the clients, the test kit and the examples | none is gone. The connectors' library lost `LakeBatch.snapshotAt`, which was never in the manual |

This corrected three steps. The first run is not a full one, as the runbook had promised, since the layout of state has stayed. A built-in job deploys itself, except under `noise=ignore`.
And a Debezium input cannot be deployed without its `orderedBy`, so it must migrate.

Not tried: the upgrade of a running cluster, and the guides that need Spark SQL, Debezium or Kubernetes.
