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
