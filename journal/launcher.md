# The launcher

All figures are from one 32-core machine that other builds kept busy (load 20 to 100), and most from a single try. Read
them as orders of magnitude.

## A disk that may be old

**The problem** was known from the design. A ZooKeeper server or JournalNode that comes back with an old disk votes as if
nothing had happened, and together with one lagging peer it is a majority that has forgotten a confirmed write.

Only the last of these was built. The others were turned down by reasoning.

| option | why not |
| --- | --- |
| start at once if the peers have a leader, and let the daemon sync | the leader can die before the sync ends; and at a cold start there is none |
| HDFS's own syncer for JournalNodes | it copies finished segments only, and not the promised epoch |
| compare with one peer | the write may be on the other |
| ask the running peers how far they are | at a cold start all would wait for each other |
| **read both peers' disks, and copy the one furthest along** | chosen |

`node` shows its daemons' disks to its peers whether or not the daemons run, so a cold start is no special case. The
launcher reads the two formats itself, in about 200 lines. That spares a JVM with Hadoop at each start, and ties us to
formats that an upgrade could change; `ClusterIT` runs them against the real daemons. The same copy gives an empty or old
NameNode its image, in place of `-bootstrapStandby`.

The price is availability: with one control machine away, a second ZooKeeper or JournalNode that dies stays down.
`NodeIT` shows both the wait and its end.

## Timeouts

One reader and one writer on a cluster of three workers, `--every now`. The reader gave up on a server after 3 s and
tried the next. Longest time without a read, and between two batches becoming visible, in seconds:

| fault | reads | freshness |
| --- | --- | --- |
| none | 0.1 | 1.3 |
| active NameNode killed | 1.0 | 3.0 |
| active NameNode frozen | 5.4 | 22 |
| ZooKeeper's leader frozen | 0.2 | 1.5 |
| a JournalNode frozen | 0.1 | 1.5 |
| a DataNode frozen | 0.2 | 13 |
| the leading server frozen | 0.2 | 19 |
| an executor frozen | 0.1 | 3.8 |
| a machine with ZooKeeper's leader and the active NameNode cut off (network namespaces) | 11.5 | not measured |

A bare HDFS client waited 4.3 s for a frozen NameNode, against 25 s with Hadoop's defaults in the design's trial. Why
freshness then takes 22 s was not traced; the guess is that each executor finds the frozen NameNode out for itself, 5 s
each. The health check's 3 s is what keeps reads from the goal of 2 s. Nothing shorter was tried, for fear of false
failovers. There was none in a build of 40,000 pages with each worker pinned to one core, but that lasted under a minute.

A JournalNode that has restarted takes no edit until the next segment begins, by default up to two minutes later, and
until then the journal has no spare. So a segment begins every 5 s, and the JournalNode is not healthy before its first edit.

## Size and idle cost

Daemons that mostly wait get the serial collector and only the quick compiler.

| idle | share of a core | resident |
| --- | --- | --- |
| `node` | not measured | 67 MB |
| DataNode | 0.5% | 140 MB |
| Spark worker | 0.2% | 140 MB |
| executor | 0.8% | 0.8 to 1.2 GB |
| each NameNode, before there were servers | 3% | 250 MB |
| all 20 daemons of Hadoop, Spark and ZooKeeper | 16% | 2.6 GB |
| the whole cluster with three workers | 33% | 6.5 GB |

Nearly all of the last step is the leading server, which looks for new batches every 20 ms, and the NameNode that answers it.

## Starting a command

Three runs of each, wall and CPU seconds a run:

| | `status` | `verify` of 417 pages |
| --- | --- | --- |
| plain | 1.25, 2.1 | 3.8, 10.4 |
| classes saved from a small demo | 0.91, 1.5 | 3.5, 9.6 |
| and only the quick compiler | 0.87, 0.9 | 3.1, 2.9 |

The script saves the classes after each build. Only commands that never do much get the quick compiler alone: it cannot
know beforehand whether a run is small. The archive has no saved classes, because they fit only the jars' paths and times.

## What failed

- `lib/core` and `lib/spark` are resolved apart, so that one machine never downloads Spark. The guess that they would agree
  held until the server brought ZooKeeper's client, and with it Netty 4.1 ahead of Spark's 4.2: the master died at its start.
  The root POM now fixes the versions, and `LayoutIT` fails on any new clash.
- Asking a DataNode for a whole management bean made it log a stack trace at every poll. It is now asked for one attribute.
- For some commits the script took its own build log for a changed source, and rebuilt when it need not have.

## Torn files, planted

Two daemons had failed to start on files that a loss of power had emptied. So instead of waiting for the third, we planted in a stopped cluster what
an unsynced write can leave, and started it.

| planted | what the daemon did | now, before each start |
| --- | --- | --- |
| a ZooKeeper log of zeros | ended: "invalid magic number" | set aside |
| a last ZooKeeper entry with its frame but not its body | ended: "CRC check failed" | cut off |
| an open journal segment of zeros | "Can't scan a pre-transactional edit log", and the NameNode waited 20 s for its quorum | set aside |
| an image without its checksum file | the NameNode ended | set aside |
| an empty `VERSION` in a DataNode's block pool | never registered | a DataNode without a block is formatted afresh |
| an empty ZooKeeper log, journal segment or `committed-txid`; a NameNode's own segment of zeros | started | |
| an empty or zeroed `replicas`, `dfsUsed`, `scanner.cursor` or unfinished replica | no error in its log | |

A copy from a peer is cleaned in the same way, since that peer may not have started yet. Spark's daemons keep nothing on disk that they read again.

We also took all replicas of 4 blocks from a cluster with a little over 150. At Hadoop's threshold of 99.9%, both NameNodes were still in safe mode after 100 s,
where nothing can be written, and so nothing rebuilt. At 95%, which the launcher now sets, the cluster came up on the same disks.

## What the launcher does about each lost disk

| what came back empty or old | what happens |
| --- | --- |
| a worker | Its cache refills. If the scratch folder is emptied, `node` restarts the daemons that need it. While its disk fails, it does not count as live |
| a DataNode | HDFS copies the missing replicas |
| a NameNode | It copies the other's image if that is newer, and reads the journal. An empty NameNode waits for the other |
| a JournalNode or ZooKeeper | It copies the disk of the peer that is furthest along, and only then starts. Its old folder is kept as `data.replaced` |
| a server whose `cluster.toml` names the store from before a restore | It waits for that file to be corrected |

A ZooKeeper that has promised a later epoch than its leader's cannot rejoin, so the launcher restarts that leader.

**A loss of power can tear a daemon's log or image.** The launcher keeps the newest eight such files as `torn.NUMBER.NAME`, and cuts the original to what is whole. Without room for the copy, the daemon waits.
If a file names a format other than version 2 of ZooKeeper's log or layout −67 of HDFS, the launcher changes nothing, names the file, and starts neither that daemon nor its peers.

**HDFS is formatted only if no NameNode has an image and no JournalNode an edit.** If both images are lost, the launcher asks for a backup.

**A cluster never returns to an older store.** `/.served-stores` on HDFS records the newest store on which a server has started. The older stores' logs get a quota, so that nothing can be committed there, and `node` ends their servers.
