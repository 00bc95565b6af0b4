# Leads

What independent trials suspected, and had no time to show. None has a script yet. "Read" means that it comes from reading the code; "seen" that it happened once, by hand.
Whoever shows one moves it to [the bugs](bugs/README.md), or to [the known issues](../README.md#known-issues). One that is tried and changes nothing goes to [the closed leads](closed-leads.md).

## Left by the fixes

Their authors know of these, and [the bugs' pages](bugs/README.md) say more.

- Read: [the shares of the heap](memory-shares.md) add up to more than the heap. A worker held under runs and uploads together, but a server that also has long pages and Kafka sources has not been tried.
- Read: a salvage's replay still takes skipped files if the source's marks are lost too, and the reload that it asks for after a skip was not tried on a topic.
- Read: a lost entry of the batch log may have had only refusals. No step of a salvage says so, and a late copy of such a request could then count.
- Seen: the hold of a salvage without sizes warns against a rollback, and then offers one as every hold does. That rollback is held too.
- Read: after a skip, a salvage tells a removed source to reload, and not first to add it again.
- Read: a second salvage does not pass on `salvaged-sizes` if no run has counted them yet.
- Read: the launcher probes once a second, so an ingest process that dies just after the leader has listed it still counts toward giving up.
- Read: if a `--hold` deployment waits for a Debezium reload [that the old job cannot publish](bugs/a-hold-for-a-reload-never-lifted-if-the-old-job-failed.md), it must be made again without `--hold`.
- Read: at the upgrade, a Debezium column whose type changes before the source's first event is not noticed, and a SQL job that read `bytea` as text has no type to move to.

## Limits of the newer parts

- Seen: `batches` does not name a source's files, so finding the version to roll back to takes guessing.
- Read: beside a deployment's build, a run gets a quarter of the cores, and so takes over four times as long.
- For each upload with revisits, the leader [scans a hash of every pending line](revisit-owners.md#what-stays-on-the-leader), and one process reads all keys of a snapshot that needs a check. `backup` runs on one machine.
- A stalled upload gets 503 if its keys change and its markers' basis expires. Sending a page again does not repair its damaged kept body.
- A slice that fails in a reducer or a retraction, or on over 1,000 poison records, makes the run take all later slices at once.
- Read: only a full run maps small inputs first. A sliced batch that brings a join's guard last is tried in one piece if it fills a scratch disk, but not if it fills the store's.
- When an ingest process joins or leaves, the others' ranges of fingerprints shift, and they read much of them again.
- Three cases of `StoreElectionIT` have margins of only 1 to 3 s.
- Packs, and two writers of one draft's slices, have no model.
- Seen: `ImageIO.getImageWriter(reader)` finds no plug-in of a job. The JDK probably loads its class by the system's loader, which no hook covers.
- Seen: a job with Jackson 2.15 breaks the test kit, whose class path it shares. The tutorial asks for 2.21 or later.

## Jobs

- Read: on Spark, a speculation's loser that is stopped inside the job's code makes a calling task beside it drop its answers, which are then paid for twice. One answer counts.
- Read: a class that is being initialized while one call of the JDK [exhausts the heap](hostile-records.md#an-error-that-strikes-another-thread) stays unusable until the server restarts.

## Operating

- Read: two servers that are cut off together from HDFS still hear each other, so [uploads there](bugs/an-upload-hangs-at-a-machine-that-is-cut-off.md) may still wait for minutes.
- Read: of two servers, one that resigns in a split's first 2 s may take the lead back.
- Seen: if executors are given `-XX:SharedArchiveFile`, leaders resign in turn and `run` waits. The logs name the option. `-XX:Flags=FILE` seems to break a server's child, and Java 25 crashes at exit under `-XX:AOTCacheOutput`.
- Seen: a trailer of 200 KB gets 503, and not 431.
- Read: on HDFS, a slow writer whose try is nearly all one write of over 4 s may lose its turn. On a local disk it kept it.
- Seen once, [on 500 machines](where-the-time-goes-3.md#what-broke): 105 of a zone's 163 Spark workers took 45 to 125 s to return after a cut of four minutes. A requested full run spent 90 s on erasing what a pin kept. Nine executors died, probably of a lack of memory; their smaller heap has not run at that size.
- Seen once, on 60 workers with a zone cut off: a new leader's links to 15 sound workers closed within 1.4 s, so Spark took the run. Neither end logged why. Both now do.
- Seen once: while a worker's disk froze for 2 s at a time, a full run on Spark took 112 s. The activity named that worker as slow, but it was never excluded.
- Seen once, on a crowded machine: a ninth executor died in `a-killing-record-is-never-quarantined-if-pods-start-slowly`. Eight is the least: two in the small run, and three in each of Spark's searches. A retry that waits 20 s in vain for the news of a death would add one, without a lost count.
- Read: a file with U+F03A in its name, inside a pending folder from a local inbox, makes `backup` fail if the store goes to HDFS and back before its next run. `Hdfs` lists that character as a colon.
- Not tried: a run without the shuffle plug-in on links below the 1 Mbit/s [at which it ends](stock-spark.md#slow-links-and-frozen-peers).

## Tests that failed once on a crowded machine

`.ci/long` has not passed whole on the last code of 0.5.0. On `1ce7ba856` it took 54 minutes with `JOBS=10`. Its 7,969 JUnit tests passed, and of its 172 scripts 169 passed, two failed as expected, and one [met a refusal](bugs/a-deposed-namenode-makes-submit-refuse-sound-files.md).
The later fixes are to the salvage, to the files that a backup copies, and to a held build's wait.

An earlier run, at a load of 100 to 180 on 32 cores, had five failures. Four are mended ([431](bugs/a-long-header-is-closed-without-its-answer.md), [retries](bugs/a-failed-stages-retries-are-not-counted.md), [shards and ports](test-shards.md#the-long-tests)). One is left:

- The script `an-executor-on-a-lost-kubernetes-node-is-never-replaced` had a new pod, but no new worker within its 75 s. No race was found: on quieter cores the pod came 74 s after the fault, and there after 86 s. The pod's grace period and `StrandedPods`' looks take 30 to 40 s of that, so little is left for a slow JVM.

## Unexplained

These three have a likely cause, but none can be replayed, as its seed or its machines are gone. None showed a wrong table.

- A run found 164,999 changed pages of 165,000. The generator [could then make an edit that changed nothing](fewer-copies.md), about once in 5 million lines.
- The map's row count differed by 9% across [the redesign](redesign-costs.md#a-second-look-at-the-web-storm), which removed the bags that rows had been sent in. In four builds of 20,000 pages with other heaps and numbers of cores, that count and the digests were equal,
  while the rows into the stage for hot keys went from 0 to 40,516. So that second count says only which route rows took.
- One fault campaign failed `ONCE` on a batch that [the record of the next load has](fault-campaigns.md#a-batch-that-nobody-had-sent).

## Never tried

- A fault campaign on YARN, Kubernetes or a team's own Spark. Single faults have tests: [a frozen leader on YARN](own-cluster.md#yarn), and [lost executors on Kubernetes](kubernetes.md).
- An upgrade on YARN or Kubernetes, or of a cluster on separate machines ([what was tried](released-stores.md)).
- A rolling upgrade between builds with different code. [The one that ran](operating.md#the-trial) had the same build under another name.
- A wrong clock and a loss of unsynced writes that are made to strike together. [Campaigns](fault-campaigns.md) have drawn both kinds, and the journal does not say whether they met.
- A salvage beside live servers after `repair --give-up`, and one of a version log whose last entry has lost its blocks on HDFS.
- A failover while a deployment waits for a Debezium source's reload, and Debezium for another database than PostgreSQL.
