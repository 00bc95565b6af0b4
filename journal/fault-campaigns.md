# Fault campaigns

[Reliability](../docs/internals/reliability.md) has the method. [The last section](#what-was-checked-up-to-release-02) has the later campaigns, and lists the bugs under the numbers used here. The first campaigns had 843 faults on
one machine and 104 on sixteen. None gave a wrong answer or doubled a batch, but several times something failed to recover.

## The first long run

`long-run DIR 1 22` at commit `89ee274` made 382 of them: alone, in threes and in fives, with `--keep 12` so that clean-up
was always at work. Shorter runs at `8b85e98` made the other 71. In all there were 59,086 batches and 435,830 reads, and
the changes of 12,617 versions were compared. A fault counts only if it is seen to strike: a process is gone or stopped, a rule
has counted packets, a write has met a full disk, a run has reported a retry.

| | the long run's faults |
| --- | --- |
| cluster, processes | 22 kills, 18 freezes, 20 clocks off by ten minutes or two days, 3 workers lost between stages, 1% and 20% of tasks failing twice each |
| cluster, network | 23 partitions (also with the leader on the small side), 40 one-way ones, 17 with 15% loss, 21 slow links |
| cluster, disks | 17 full, 16 old, 16 empty, 13 losses of power (2 to all), 8 with flipped bits, 4 losses of two disks (2 just after a write with a third frozen) |
| local store | 43 crashes and 44 long stalls at a `mkdir`, `fsync`, `link`, `rename` or `unlink`; 8 or 9 each of kill, freeze, skew, full disk, loss of power and flipped state |

Each daemon has an ext4 disk of its own, and a loss of power shuts that file system down without a flush. Clients still
reach a server that is cut off, so it has the chance to tell them something stale.

### Time to recover

The longest time without service from any server, in seconds, while one fault stayed in place. Each is the worst of one to
three tries, on a shared machine with two or more runnable threads for each core. With no fault it was about 0.1, 0.2 and 1.1.

| daemon | killed: read | acknowledgement | new version | frozen: read | acknowledgement | new version |
| --- | --- | --- | --- | --- | --- | --- |
| leading server | 0.1 | 0.3 | 19.7 | 0.2 | 0.4 | 19.3 |
| other server | 0.1 | 0.2 | 1.3 | 0.2 | 0.4 | 2.0 |
| active NameNode | 1.3 | 1.6 | 5.4 | 4.6 | 5.3 | 11.1 |
| DataNode | 0.1 | 0.2 | 3.0 | 0.4 | 5.2 | 15.3 |
| worker or executor | 0.1 | 0.2 | 4.2 | 0.2 | 0.4 | 7.0 |
| failover controller | 0.1 | 0.2 | 1.7 | 0.7 | 0.8 | 2.9 |
| standby NameNode, JournalNode, ZooKeeper, Spark master | 0.1 | 0.3 | 1.4 | 0.1 | 0.2 | 1.7 |
| **must / goal** | 15 / 2 | | 60 / 10 | 15 / 2 | | 60 / 10 |

Every must is met. The goals are missed when the leader goes, and when the active NameNode or a DataNode freezes. The load was
about 70 reads a second, not the 2,000 that the target names. On a still busier machine a killed leader once cost 28 s.

| other faults, each alone | read | acknowledgement | new version |
| --- | --- | --- | --- |
| the active NameNode cannot send | 8.4 | 7.4 | 24 |
| the leader behind a slow link, or with 15% loss | 0.3 | 1.1 | 28 |
| the leader cut off for 13 s, with a ZooKeeper and a worker | 0.1 | 0.6 | 39 |
| one old, empty or full disk, or a flipped cache | 0.2 | 0.4 | 3.0 |
| two disks lost just after a write, with a third frozen | 0.3 | 15 | 16 |
| power to all, of which some 15 s were spent switched off | 43 | 46 | 61 |
| the worst of five faults at once | 14 | 15 | 82 |

## The first rounds on separate machines

Sixteen virtual machines: three control machines of 2 cores and 8 GiB, twelve workers of 1 core and 4 GiB, and one for the checker's
`load`. Each ran `node`, with 64 partitions, `--every now` and `--keep 20`. A loss of power drops all unsynced writes. Power to all went
in two steps, under a second apart, while some eight batches a second were being acknowledged.

| round | build | faults | batches | reads | verdict |
| --- | --- | --- | --- | --- | --- |
| one at a time | `19ebec5` | 16 | 3,288 | 27,038 | every promise held |
| overlapping | `19ebec5` | 26 | 2,513 | 25,777 | every check passed, but one server stayed broken until the next loss of power (bug 3) |
| repeats and lost machines | with bugs 3 and 4 fixed | 10 | 3,026 | 25,058 | **failed** `PUBLISHED` and `SERVED`: no recovery from a loss of power to all (bug 5) |

The faults: 13 losses of power (4 to all), 8 kills, 8 freezes, 6 partitions (2 one-way; the leader and the active NameNode on the small side),
3 of loss or delay, 2 slow disks, 5 full disks, 3 clocks off by 1 to 25 hours, a worker and a control machine replaced by empty ones, and two
workers destroyed at once. Signals and full disks were seen to strike. For the rest, the hosts' word was taken.

In the third round, the two workers and the control machine were destroyed while the cluster was down. With the fix for bug 5 put in, it came back
on those disks, with no block missing. Reads were right, and the next batch took place 2,489, after the last acknowledged one at 2,488. But the
machines were given up while bug 6 still held back the next version, so the last acknowledged batches were never seen in the rows.

The longest time without service, in seconds, mostly from one try each. Without faults a version came every 1.5 to 3 s.

| fault | read | acknowledgement | new version |
| --- | --- | --- | --- |
| the leader is killed, frozen or loses power | 0.2 | 0.5 | 17 to 29 |
| the active NameNode is killed; frozen | 1.3; 4.7 | 1.6; 5.5 | 4.6; 9.6 |
| the Spark master or ZooKeeper's leader is killed | 0.1 | 0.2 | 6.2 |
| a worker loses power, freezes, is cut off or is replaced | 0.4 | 2.5 | 8 to 12 |
| **must / goal**, for one daemon | 15 / 2 | | 60 / 10 |
| a full disk on a worker or a control machine, in the third round | 0.1 | 0.3 | 4.4 |
| the leader's clock jumps by two hours | 0.1 | 0.3 | 2.5 |
| power to one machine with the leader, the active NameNode and the master; after bug 4 was fixed | 7.9; 5.7 | 8.2; 6.1 | 49; 26 |
| one machine with the leader and the active NameNode is cut off for 26 s | 13 | 12 | 42 |
| the active NameNode's machine cannot hear for 26 s | 16 | 14 | |
| power to two control machines | 16 | 23 | 75, with later faults |
| power to all, three times of four | 18 | 23 | 40 to 42, twice |
| four failovers in a row, 40 to 50 s apart, one of them power to all | 18 | 23 | 169 |

Every must for one daemon is met. The goals are missed when the leader or a worker goes, and for reads when the active NameNode freezes. A new leader
starts new executors, so failovers that come faster than that stop all versions while they last.

## The second check

An independent review repeated both campaigns. `004aa88` is `f212720` with the fix for bug 7.

| run | build | faults | batches | reads | verdict |
| --- | --- | --- | --- | --- | --- |
| `long-run DIR 1 22`: alone | `f212720` | 45 | 13,648 | 100,375 | every promise held |
| in threes | `f212720` | 91 | 12,020 | 92,569 | every promise held |
| on a local store | `f212720` | 151 | 14,622 | 121,772 | every promise held |
| in fives | `f212720` | 26 | 5,579 | 42,544 | **failed** `SERVED`: one ZooKeeper never rejoined (bug 7). Service went on |
| in fives again, same seed, 17 minutes | `004aa88` | 77 | 13,807 | 103,116 | every promise held, but versions once stopped for 216 s after the faults had ended (bug 9) |
| separate machines: the round that had failed | `f212720` | 11 | 2,216 | 21,478 | every promise held |
| one after another | `004aa88` | 8 | 2,633 | 27,140 | every promise held |
| overlapping | `004aa88` | 33 | 1,659 | 21,156 | every check passed, but **one NameNode never started again** (bug 8). Service went on |

The round that had failed kept its faults and their spacing, but for two things. Power to all came 6.6 minutes after the first start, and the leader,
being on another machine than the active NameNode, was killed as that machine lost power. Power to all again left empty snapshots, on one ZooKeeper at least.
This time the cluster came back, and two workers and a control machine were destroyed while it did. Reads resumed after 27 s, acknowledgements after 44 s and
versions after 81 s. The other two rounds ran on the ten workers that were left, with faults closer together than before. Versions stopped for up to 85 s
in the first, and 144 s in the second.

## The rehearsal

`long-run DIR 3 22` at `38c7322` had 12 cores, with some 15 runnable threads for each. Five deployments held every promise, through 217 faults. The sixth, a cluster with
errands, **failed** after 67: a backup had not ended after eight minutes (bug 15). That also ended the checker before its last reads, so it now records
a hang and goes on. With the fix, the same seeds passed 106 faults on that cluster and 50 on the local store, with 47 backups restored.

## A hole in ZooKeeper's log

At `955163e`, 58 faults on sixteen machines held every promise. `long-run DIR 1 22` made 539, and **failed** `SERVED` and `PUBLISHED` in one of its six deployments (bug 16). ZooKeeper's leader met a full disk, failed to write an entry, and carried on as a follower. A minute later
power went to all. That peer replayed its log with "Last transaction was partial" and a digest mismatch, but was as far along as the others, so it got only the
newest changes. It then missed a node of the Spark masters' election, and neither master ever led. The disks were gone by the time of the inquest, so
the chain from the hole to the election is inferred from the logs. Another cluster logged mismatches after the same fault, and came to no harm.

The tree is small, so `forceSnapshotSync` now sends all of it to each peer that joins. If the leader's own tree is the wrong one, all at least agree; that case
was not planted. `ClusterIT` in `dist` takes the older logs from one peer. Without the setting no server was elected, and with it the test passes. The same
seed then met the full disk and the loss of power again, and recovered. At `265b637` all six held through 420 faults in 14 minutes.

## Backups that failed unnoticed

`long-run DIR 1 22` at `72eb4af` passed every check. But the cluster with errands had restored only 6 backups, and its record showed why: after nine minutes
44 in a row had failed, each on the same file (bug 18). A backup may fail under a fault, so the checker had let them pass. The file was an upload
that had never been closed, and HDFS could not tell its length. Clean-up leaves such a file for a day.

Nothing names an unfinished file, so a backup now leaves it out, once a barrier has confirmed that it is open. Recovering its lease was not built: that would
take the file from a writer who is only slow. The first fix was **wrong in one case**, which a second review found: a producer can open a file again that a batch has
taken from the inbox, and the backup would have lacked it. Such files are never left out (`d52f85d`).

The checker now asks for a backup after the faults. That change was **weaker in one way** too, as the calm backup alone then satisfied the rule that one be restored.
Since `199cdd8` one must also be made amid the faults.

## A batch that nobody had sent

On sixteen machines at `d3b20c7`, the first round's check **failed** `ONCE`: no batch owned up to place 3,060. The mistake was ours. That load took a minute to send its abandoned batches again, and we
started the next one a second before it ended. The second record shows its own first batch acknowledged at 3,060, and the first has 3,059 batches in 3,059 places. Without the 13 status
answers that counted the stray batch, the first record passes. The round was not repeated.

One planned freeze of an executor found none, and does not count. In that cluster's first round two JournalNodes were frozen for 25 s, which stopped reads for as long.

## An operator who cancelled every run

The first full campaign with repairs on a cluster **failed** `SERVED`: no version came for 324 s. Its client cancelled every six seconds, and after a change of leader on an overloaded
machine the run that had to get past the poison page needed longer. Each cancellation was obeyed, the backlog grew, and once they stopped one run of 42 s published it. No system could
pass that, so the client now waits for a new version before it cancels again. The seed, the limits and the rest of the load are the same.

The stall also showed a weakness of the product. A quarantine without a fingerprint reads every pending batch, which then took longer than the client's 4 s, and so did each repeat of it.
A repeat of an accepted request now skips that lookup. The first request still reads them all, one after another.

## Backups that chased rollbacks

In the next campaign one backup of the cluster took three and a half minutes. A backup copies the logs again if a rollback arrives while it copies them, but it looked only after it had also
copied the pending uploads. In a later backup those took about 25 s of each try's 30, and meanwhile the logs grew, so that the next try was likely to meet a rollback too. It now looks first, and copies the uploads
only for logs that it can use. Rollbacks that come faster than one pass over the logs can still delay it.

## With differences, and without the plug-in

An independent review ran these at `4cc1cbe`, once each, on 10 cores of a machine whose load average reached 135. [A table below](#the-latest-campaigns) has their counts.

| command | campaigns | longest wait for a version |
| --- | --- | --- |
| `long-run DIR 7105 12` | `blobs`, `stock-spark` and `local-blobs-repairs` | 51, 38 and 29 s |
| `long-run DIR 7106 9` | `links` and `local-blobs-errands` | 22 and 8 s |
| `strike cluster` with `--seed 71072 --minutes 9` | the faults of `links`, with the settings of `stock-spark` | 20 s |

The last was added because only two of the 36 faults of `stock-spark` struck a worker, and it retried no task. So it said little about Spark's own shuffle. The added one retried 34 tasks. `long-run` now has it, as `stock-links`.

The review also checked that the new code was reached. In one backup of `local-blobs-repairs`, exporting the 724 records applied 134 differences. The executors of `stock-spark` had none of the plug-in's threads.
In all, 20 backups were restored, and 31 new jobs went live.

`local-blobs-errands` showed two things that break no promise.

- **Clean-up stood still.** The oldest kept version stayed at 493 for over four minutes, until the last clean-up that was recorded, and version 958 was still kept four minutes after that, at version 2,113.
  It stopped in the second in which a backup began, and a second later the disk was filled. That backup succeeded. Our guess is that a lease of ten minutes outlived it, which the record does not prove.
- **Damage that is met in the middle of an answer looks like a broken connection.** Bits had been flipped in a file of version 958, so every server rightly broke off that version's `changes`.
  The client could not tell that the error would last, and asked over 7,000 times. Each time a server logged a stack trace from Javalin, and each server's log grew to 16 MB.

### Their causes

**The guess about the lease was right.** To end a pin is a commit, which fails on a full disk. We filled an ext4 disk during a backup. The backup succeeded, warned that version 0 stayed pinned,
and `clean --keep 1` then freed nothing. A deployment's branch ended its lease in the same way. We weighed these on paper, and built the last:

| option | why not |
| --- | --- |
| try again until there is room | the pin may be what keeps clean-up from making room, and `backup` must exit |
| spend `logs/reserve` on the commit | other writers may take what is left of it, and then clean-up cannot start |
| a file for every pin, deleted to end it | every pin would pay for a rare fault, and a killed holder would leave the file |
| **an empty file, only if the commit fails** | chosen. It needs no block. Clean-up takes the lease for one that has run out, as a fast clock could make it do already |

With that, the same `clean` expired both old versions. We tried no other file system; one that copies on write may refuse even an empty file.

**A server now remembers which streams failed,** and reads such an answer through before it sends it again. So damage costs one broken connection at each server, and then comes as status 500.
An error line in the stream would not suit Parquet, and a trailer needs the last chunk, whose absence is what marks a cut stream. To remember the error itself would go on refusing after a repair.
The 7,000 requests were those of the checker, which asks again after every broken connection. Our own client backed off and gave up, but said only that no server could answer.

**A cut stream could look whole.** We found this while looking for the above. If a stream met a Java `Error` other than a full heap or stack, such as a class that cannot be loaded,
Javalin ended the body with its last chunk. `export` counts the rows that it gets, but any other client would have believed it. Also, a failed `downloadShard` left half a file.

## Uploads that move, cold caches, and changes that fan out

An independent review ran these at `d50d8fc`, once each, on 12 cores of a machine whose load average reached 130. Every promise held, and [a table below](#the-latest-campaigns) has the counts.
In all, 23 backups were restored, and 34 new jobs went live.

| command | campaigns | longest wait for a version |
| --- | --- | --- |
| `long-run DIR 311 11` | `blobs`, `repairs` and `stock-links` | 52, 49 and 24 s |
| `long-run DIR 312 11` | `links`, `stock-spark` and `local-blobs-errands` | 22, 42 and 8 s |

`repairs` struck only 12 faults, because four of them waited for the poison page, for up to three minutes. Versions were published meanwhile.

### What the campaigns reached

| new code | reached? |
| --- | --- |
| uploads that move to another server | No. The checker does not send `DeltaForge-Failover`, and got no 429 |
| the limit on uploads being read | 744 batches had over 32 KiB, but nothing shows that one had to wait |
| prefetched lookups | Yes. In four of the five clusters, an executor had loaded a class that only a prefetch uses. No prefetch logged a failure |
| a run that starts again as a change fans out | No version gave that reason |
| a lease that ends on a full disk | Not seen, although the local store's disk was filled four times |
| broken streams | Yes. Five answers broke off at flipped bits, and 12 requests for streams got status 500. No server's log grew past 0.3 MB |
| the longer timeouts without the plug-in | They were in force, and fetches failed and were made good. No fault of a link lasted 120 s |

### Trials for the rest

A script, which is not in the repository, ran the benchmarks' `Rates` job with `ranked=1` on 200,000 sales and 500 rates. It did so on two clusters of three workers, one with the plug-in and one without.
Each had `homes=1`, `homes.runBytes=400k`, `exchange.driverBytes=0` and no lookup cache. After each fault, the script compared the batch log with the acknowledgements, and every row of the three tables with its own replay of the log.

| moment | times | faults |
| --- | --- | --- |
| 250 uploads with the header, all sent to one server first | 10 | that server was killed or told to stop, or the next one was killed or frozen |
| all rates had changed, and the join had started again on three lanes | 8 | an executor was killed or frozen, or the leader was killed |
| the workers' caches had been deleted, and a prefetch's threads had appeared | 8 | that executor or two DataNodes were killed, or all DataNodes were frozen for 6 s |
| a shard was being streamed | 4 | its server was killed or told to stop |

All 2,520 batches were in the logs once, at the places that had been acknowledged. All 28 versions were exact, and `verify` agreed at the end. All four streams ended as broken transfers.
Servers turned 232 uploads away with 429, and never one that had not offered to move. In three of the ten bursts, no upload had moved by the time of the fault.

Two smaller trials used a local store.

- An ext4 disk was filled during a backup. The backup succeeded and left its empty file. `clean --keep 1` then expired all three old versions, while the disk was still full, and the store and the copy passed `verify`.
- Bits were flipped in a table's files. Its shard broke off once, and was then answered with status 500 and the file's name. The same happened after the server was killed and started again. With the bits restored, the shard was as before.

### Clean-up stood still again

In `local-blobs-errands` the oldest kept version stayed at 498 for nine minutes, until the last clean-up that was recorded, while about 3,000 versions were published. This time the disk was not full when it began.
A deployment was being built, and a server crashed six seconds after version 498. If that server was building, its lease held clean-up back for ten minutes, [as designed](../docs/internals/store.md).
A backup also ended just then, and succeeded. The campaign deletes its disk, so we could not read whose lease it was. No promise was broken, but a store needs room for ten minutes of versions.

A later trial at `a295af2` tested that guess. On a local store, a server was killed as soon as the retention log showed its build's lease on version 10, and started again.
The new job was live within ten seconds. Yet 118 clean-ups in a row left version 10 as the oldest, and the log showed the dead build's lease throughout. The first clean-up after that lease's ten minutes moved on to version 128.
After a deployment without a kill, clean-up had gone on within 15 s. So the lease is enough to explain the stall, although the earlier store is gone.
In the next two campaigns with blob files and admin tasks, the oldest kept version never stood still for more than 33 s.

## After the split into modules

[The campaigns](#counts-after-the-split) found no bug.

### Features that the checker does not know

A script, which is not in the repository, submitted 20 pages and a new poison page to a local store in each of 29 rounds. It then started `run --on-poison quarantine`, in every other round twice at once,
and killed one: at a random time, or within 0.3 s of the next entry in the batch log. 27 of the kills met a live process. After one more run, the quarantine held exactly the poison pages, and the exported input exactly the others.
Each acknowledged batch was in the log once, at its place, and `verify` passed at the end. The log had 33 batches of the runs' own for 29 pages, so a page can be named by two of them.

Another script asked every server for `/v1/failed-runs` during the campaigns. Every answer had status 200. The lists showed cancelled runs and runs that had met a full disk.

### A worker that missed the new master

In the fault "failover while forgotten", a frozen worker woke just as its master was killed. After its first try, it retried only at that master's address, where a standby soon answered.
After 140 s Spark's worker gave up and exited. It was started again, and joined the new master within seven seconds. The cluster had two of its three workers meanwhile. We left this as it is.

## Fault tests that changed

Each change was held against the old form by someone who had not made it.

| test | change | verdict |
| --- | --- | --- |
| `ClusterIT` in `dist` | gained cases | those for bugs 5, 7 and 8 fail when their fix is taken out. So does that for bug 16, which a second person has read but not run |
| `HostileStorageTest` | had come to merge before every run, which spent crashes outside the run | now runs both ways, on the same seeds |
| `RosterTest` | for a while allowed one worker to be home to two lanes in a big run | was weaker. The first assertion is back, and the code now meets it |
| `PowerLossTest`, `HdfsFaultsIT`, `StandaloneIT` | gained cases | as strict |
| `MiniHdfs` | one setting of the DataNodes' client | as strict |
| `fault-tests` | gained a writer of many files, and the errands; needs no `ps`; records a hang | as strict |
| `HdfsFaultsIT` | gained a large file, as the fix for bug 17 stops two older cases at an earlier barrier | as strict |
| `PlantedBugsIT` | a commit without its fence once stopped the product, and so ended the test before its check. That bug can delete kept input, as a replay showed. This one case now checks the record after a stop too | as strict |
| `fault-tests` | fails if a promise was never tested; reads shards, and at a given rate | as strict |
| `SilencesTest` | between runs a silence is borne for 10 s, where the test had asked for 20 | the rule changed on purpose. The first replacement held it only between 7 and 11 s; now between 10 and 11 |
| `HostileRunnerTest` | miscounts a block in every stage that has one, and not in the first four | as strict. Its guard now counts every stage that ran, and not the last alone |
| `HomesIT`, `StandaloneIT` | look for each file in the caches, and not for a sum of bytes | stricter |
| `SilencesTest`, `HostileRunnerTest` | those two tightenings | as strict, by reading |
| `HdfsFaultsIT` | gained a dead writer's file | fails when the fix for bug 18 is taken out |
| `fault-tests` | asks for a backup after the faults | weaker in one way, [and mended](#backups-that-failed-unnoticed) |
| `StandaloneIT` | the slow call of a costly map waits until Spark has launched a speculative attempt, and all four tasks call at once | as strict. If attempts do not take turns, it fails with 394 calls for 301 values |
| `fault-tests` | a deployed job lists 21 to 23 top terms, where it had listed 1 to 3 | stricter. Each domain of the first crawl has at least 62 terms, so the lists still differ, and all of the first 20 are checked |
| `PlantedBugsIT` | the case of a missing sync gained a control without the bug | stricter. Its faults, length and assertion are unchanged |
| `PlantedBugsIT` | the ignored deployment moved to `Deployer`, in `e4fb27e` | was wrong: `init` goes through that line too, so the store got no job and the test failed before its check. `a772027` plants it in `deploy` alone. That is as strict as before, and breaks `DEPLOYED` |
| `fault-tests` | an unconfirmed rollback may not list a pending batch in its own answer (`7ab0fa2`) | stricter. The older check stays, but cannot see batches that a run under way publishes: that was so for 3 of a campaign's 37 confirmed rollbacks. The new one raises no false alarm, since the answer is made from a confirmed newest version. Both miss a run that commits between the rollback and its answer |
| `EverydayTypesTest` | a Parquet export drops an instant's digits below a microsecond, where it had failed (`1922250`) | the rule changed on purpose. As strict, by reading: it pins the exact value before 1970, where rounding would differ, and still demands the failure for a map's key |
| `RandomEditsTest`, `RandomQuarantinesTest` | the composed steps got seeds of their own (`965fc51`) | that undid their change, but semi joins had also changed what every seed of `EditedJob` draws. The earlier pipelines are back, and those with semi joins run besides. Nobody else has checked that yet |

## What was checked up to release 0.2

These are the counts of the campaigns and independent trials, and the first 78 bugs under their numbers.
The campaigns missed much: independent trials, which read the code behind each promise and forced the case, later found about 300 bugs, with lost data and wrong answers among them.

**In [the latest campaigns](#the-latest-campaigns), 1,161 faults on one machine gave no wrong answer and lost no batch.** One of those 30 campaigns failed, because a backup was too slow.
That is fixed in `2ebd647`, where only that campaign was repeated. The last six, at `d50d8fc`, held every promise. So did [all campaigns after the engine was split into modules](#counts-after-the-split).

For release 0.1, **at `d3b20c7` every promise held, through 677 faults on one machine and 52 on sixteen.** Preparing those campaigns found two more bugs: [17](#bugs-found), which could
have lost an acknowledged batch, and 18, which stopped backups. Both were fixed before them. One condition in the backup has changed since, in `d52f85d`.
The run on one machine was repeated with it, and held through 548 faults; that on sixteen was not.

### Independent trials

Each was made by someone who had not written the code, on the unchanged programs. The later ones attacked the fixes of what the earlier ones had found. Every one found something, so more bugs remain.
Their scripts have become JUnit tests, or are in `qa/defects`, and [the leads](leads.md) are what they had no time for.

| code | part | finds | what held |
| --- | --- | --- | --- |
| `c24ba823` | eleven trials of all parts | over 100 | the algebra and the commit |
| `c24ba823` | the core under faults, with a record of all requests | 5 | 20,987 events in three campaigns: no lost, doubled or wrong answer |
| `c24ba823` | clients and connectors | 24 | WARC and Parquet on executors that were killed; 2,000 uploads beside frozen servers |
| `c24ba823` | the operator's tools | 14 | 8,993 comparisons with a model, across rollbacks, deployments and restores |
| `7f3e5a7e` | the fixes of the snapshot's guard, WARC, Parquet, headers and the election | 6 | 1,088 snapshots, 126 rollbacks and 150 races |
| `b4818444` | those of retention, backup and export | 5 | upgrades from 0.1 and `c24ba823`; 17 backups under load |
| `4a826bca` | those of the engine | 6 | 559 runs with damaged shuffle files |
| `a7f45d2c` | those of sending batches | 9 | 6,830 repeats across deployments; 574 races for one inbox batch |
| `a1bf8df7` | those of deployments and signatures | 13 | 13 subtle edits; a cancellation against a sleeping cutover |
| `199c24d9` | those around a job's code | 7 | 28,829 classes of real libraries |
| `721781e7` | those of clean-up | 5 | 498 batches with 21 full disks and 22 kills |
| `721781e7` | those of a request's memory, and of long jobs | 8 | 6,657 mutated Parquet files; 630 tables against a model |
| `ee8fc910` | the repairs of what those trials found | 6 | |
| `1be098db` | the core under faults, with a record of all requests | 3 | five campaigns on a cluster, with 7,420 batches and 53 faults: no lost or wrong answer. One of two on a local store met [a loss](bugs/a-release-after-a-rollback-and-a-snapshot-loses-the-record.md) that the next trial also found |
| `1be098db` | the operator's tools, and upgrades | 7 | 75,240 comparisons with a model; upgrades of a whole cluster from 0.1 and `c24ba823` |
| `1be098db` | clients, connectors and jobs | 8 | 3,291 batches over TLS under 62 faults; 2,864 through faulty proxies |
| `60087567` | the fixes around what a job reads and holds | 8 | ten jobs with real libraries stayed incremental |
| `60087567` | those of input, copies and damaged files | 7 | 3,817 runs with rollbacks, snapshots and quarantines; 24 backups under rollbacks |
| `60087567` | those of the engine and the server | 5 | 2,097 versions under poison streams and kills; 16,678 fuzzed Parquet files and 42,276 requests at 256 MB |
| `7cb28aea` | the repairs around a job's code | 11 | |
| `7cb28aea` | the repairs of the store and of input | 5 | 8,597 reads of versions under damage, copies and deployments |
| `1feecad3` | clients and connectors, and the console in a browser | 7 | 2,295 batches over TLS through 1,468 cut connections; 121,532 fuzzed Parquet files and 111,889 requests at 192 MB |
| `be7ed696` | the operator's tools, the runbook on a cluster, and Java 25 | 8 | two clusters upgraded under load, with nine machines replaced; 7,721 comparisons with a model |
| `dc4a8764` | the fixes of WARC revisits, paths and repeats | 3 | 854 batches with revisits against a model, across rollbacks, deployments and kills |
| `e746344e` | those around what a job reads | 9 | 22 of 35 jobs |
| `04cac51c` | those of quarantine, clones and rolled-back disks | 3 | 3,509 uploads on linked folders; eight disks rolled back |
| `d5982e04` | those of `tryMap`, shared arrays and long chains | 5 | eight versions against a model. The fixes of `tryMap` were undone |
| `be7ed696`, `04cac51c` | the core under faults, with a record of all requests, checked against 78 promises | 3 | three campaigns on a cluster, with 5,821 batches and 72 faults, among them losses of power and wrong clocks: no lost or wrong answer |
| `9c58d1ad` | the repairs of revisits, holds and the runbook | 4 | 10,025 batches on two servers that were paused and killed |
| `33c210b9` | the repairs around what a job reads | 5 | six jobs stayed incremental on Java 17 and 25 |
| `33c210b9` | the check at a cluster's restore | 3 | eight races of two backups |
| `416f7b0e` | the core under faults, with a record of all requests | 0 | 10,050 batches and 115 faults; 83 random graphs |
| `416f7b0e` | clients and connectors | 4 | 6,119 batches under 80 faults |
| `416f7b0e` | the operator's tools | 4 | 27 restores |
| `9e95c025` | the core under faults, with a record that reaches 82 of 159 promises | 3 | 8,119 batches and 95 faults: no lost batch or wrong version |
| `9e95c025` | clients and connectors | 7 | 5,560 batches, each counted once; 70 crawls by wget |
| `9e95c025` | the operator's tools, and upgrades | 6 | 10,491 comparisons with a model; clusters upgraded from three earlier builds |
| `9e95c025` | four trials of the fixes of refusals, restores, the engine, and what a job reads | 24 | 1,182 batches under 30 faults; 14 jobs with real libraries |
| `ff246c4a`, `d780b116` | five trials of the repairs of what those found | 18 | upgrades on HDFS; ten poison streams; eight upgrades with costly maps |

The trials of the fixes ran little on HDFS or Spark, and many of their finds were caused by the fixes. The repairs after `d780b116` have had next to no trial.

### Since the trials

`long-run DIR 1 12` at `606f91ea` ran four campaigns, with repairs or blob files, and every promise held through 205 faults. `long-run DIR 2` at `1feecad3` ran nine, three at a time on a busy machine, and every promise held again.

| campaign | minutes | faults | batches | reads |
| --- | --- | --- | --- | --- |
| `threes` | 10 | 46 | 7,423 | 53,141 |
| `fives` | 10 | 68 | 8,268 | 55,537 |
| `admin` | 10 | 58 | 8,930 | 60,652 |
| `links` | 8 | 45 | 6,911 | 54,292 |
| `stock-spark` | 8 | 23 | 7,353 | 47,077 |
| `stock-links` | 10 | 56 | 9,114 | 70,471 |
| `local` | 10 | 82 | 7,595 | 88,544 |
| `local-blobs-admin` | 8 | 54 | 8,316 | 93,407 |
| `local-blobs-repairs` | 10 | 73 | 10,607 | 76,438 |

`long-run DIR 3 10` at `416f7b0e` ran `repairs` (36 faults, 10,451 batches) and `local-repairs` (75 and 11,580). It has not been run since, and nor have the suites tagged `long`.

### The latest campaigns

An independent review ran these on 16 cores of a very busy machine: `long-run DIR 83 12` at `55df876`, and `long-run DIR 84 11` at `403cc4e`, which changed how
files are written to HDFS. The two with only some workers preferred ran for 10 minutes, with `--set spark.deltaforge.preferredWorkers=N`. Admin tasks are snapshots, pins, backups and deployments.
The next four, `long-run DIR 171 10` at `a84647c` and `long-run DIR 172 10` at `ec32872`, ran two at a time on 12 cores. They are the first to combine backfills,
background deployments and hedged HDFS reads and writes, and 73 new jobs went live in them.
Those at `4cc1cbe` were run by [another independent review](#with-differences-and-without-the-plug-in), for 9 or 12 minutes, three at a time on 10 busy cores.
They add bodies that are kept as differences, and clusters without the shuffle plug-in.
A third review ran those at `d50d8fc`, for 11 minutes, three at a time on 12 busy cores. Their load is too small to move an upload between servers or to make a change fan out,
so [separate trials](#uploads-that-move-cold-caches-and-changes-that-fan-out) struck those paths with 32 more faults. All their batches counted once, and all their versions were exact.

| commit | deployment | faults | batches | reads | verdict |
| --- | --- | --- | --- | --- | --- |
| `55df876` | a cluster with repairs | 12 | 7,123 | 41,556 | **failed** `SERVED`, as described below; every other check passed |
| | a cluster with blob files and admin tasks | 40 | 6,389 | 44,927 | every promise held |
| | a cluster with damaged links | 48 | 5,521 | 39,685 | every promise held |
| | a cluster in which one of three workers is preferred | 25 | 6,664 | 48,889 | every promise held |
| | a cluster with two preferred workers, and faults in threes | 54 | 5,643 | 45,231 | every promise held |
| | a local store with blob files | 64 | 5,798 | 28,186 | every promise held |
| | the same with admin tasks | 53 | 8,846 | 45,281 | every promise held |
| | the same with repairs | 52 | 11,367 | 46,285 | every promise held |
| `403cc4e` | a cluster with repairs | 16 | 6,231 | 37,317 | every promise held |
| | a cluster with blob files and admin tasks | 36 | 5,356 | 36,581 | every promise held |
| | a cluster with damaged links | 40 | 4,328 | 29,139 | every promise held |
| | a local store with blob files | 53 | 5,062 | 23,469 | every promise held |
| | the same with repairs | 36 | 10,433 | 39,966 | every promise held |
| `2ebd647` | the campaign that failed, with the same seed and limits | 34 | 5,826 | 40,123 | every promise held |
| `a84647c` | a cluster with admin tasks | 60 | 6,182 | 43,330 | every promise held |
| | a local store with repairs | 60 | 10,652 | 60,849 | every promise held |
| `ec32872` | a cluster with repairs | 29 | 9,480 | 55,866 | every promise held |
| | a local store with blob files and admin tasks | 62 | 10,965 | 107,050 | every promise held |
| `4cc1cbe` | a cluster with blob files and admin tasks | 35 | 4,056 | 27,197 | every promise held |
| | a cluster with damaged links | 30 | 2,542 | 21,238 | every promise held |
| | a cluster without the plug-in | 36 | 3,680 | 26,297 | every promise held |
| | the same with damaged links | 27 | 2,566 | 21,252 | every promise held |
| | a local store with blob files and repairs | 30 | 9,656 | 40,886 | every promise held |
| | a local store with blob files and admin tasks | 33 | 6,467 | 47,422 | every promise held |
| `d50d8fc` | a cluster with blob files and admin tasks | 29 | 3,104 | 27,961 | every promise held |
| | a cluster with repairs | 12 | 4,128 | 30,199 | every promise held |
| | a cluster with damaged links | 43 | 3,945 | 34,266 | every promise held |
| | a cluster without the plug-in | 25 | 4,083 | 32,383 | every promise held |
| | the same with damaged links | 36 | 2,977 | 28,405 | every promise held |
| | a local store with blob files and admin tasks | 51 | 9,483 | 58,877 | every promise held |

**The failure.** The client that sends the poison page waits while a backup is being copied, and the campaign gives it four minutes. One backup took 245 s, because it copied
the store's small files from HDFS one after another. Reads and new versions went on meanwhile, and the copy was right. A backup now copies 16 files or folders at a time.
In that campaign backups had taken 153 to 245 s, and they now took 6 to 21 s.

With one fault at a time, the longest wait for a version was 46 s, while the leader was behind a slow link. After a loss of power to all it was 58 s.

### Counts after the split

An independent review ran `long-run` with seeds that it had chosen beforehand, two campaigns at a time on a very busy machine. None was repeated.

| commit | seed, minutes | deployment | faults | batches | reads | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `a295af2` | 2911, 10 | a cluster with blob files and admin tasks | 28 | 7,314 | 55,251 | every promise held |
| | | a cluster with repairs | 30 | 7,992 | 47,280 | every promise held |
| `4c43a2e` | 2912, 7 | a cluster with damaged links | 34 | 4,627 | 38,344 | every promise held |
| | | a cluster without the plug-in | 18 | 4,970 | 34,633 | every promise held |
| `5c9954e` | 2913, 8 | a cluster with faults in threes | 41 | 5,063 | 36,463 | every promise held |
| | | a local store with blob files and admin tasks | 49 | 7,609 | 76,410 | every promise held |
| | 2914, 6 | a cluster with damaged links, without the plug-in | 32 | 5,244 | 40,837 | every promise held |
| | | a local store with blob files and repairs | 45 | 7,019 | 54,414 | every promise held |
| | `strike --seed 29151`, 2 | a cluster in which all lose power, and no other fault | 3 | 1,268 | 9,587 | every promise held |
| | | a local store, likewise | 24 | 1,317 | 5,036 | every promise held |

The last two were added because the others had drawn only losses of power to single daemons. The longest wait for a version was 44 s. Once, a worker [took 140 s to find the new master](#a-worker-that-missed-the-new-master), while the others went on publishing.
They drew no wrong clock, and the other seven campaigns of `long-run` were not run.

The checker knows nothing of three new features. They were [tried separately](#features-that-the-checker-does-not-know):

| promise | what was tried | what was not |
| --- | --- | --- |
| `run --on-poison quarantine` on a store quarantines the record at fault and no other | 27 kills in 29 rounds, half of them with two runs at once. The quarantine and the input were right after each | on Spark or HDFS, or with a loss of power |
| An unconfirmed rollback does not remove more than half of an input | a rollback to version 0 was refused in each of those rounds | a race with other writers. The checker accepts any refusal of an unconfirmed rollback |
| Any server lists the failed runs, also after a restart | each server was asked every 10 s during most of the first eight campaigns, and no answer was an error | that every failure is listed. A note may be dropped when the storage fails |

### On one machine

`long-run DIR 2 22` at `d3b20c7`, on 24 cores of a shared machine. *Admin tasks* are snapshots, pins, backups and deployments.

| deployment | faults | batches | reads | verdict |
| --- | --- | --- | --- | --- |
| a cluster, one fault at a time | 55 | 12,156 | 87,391 | every promise held |
| a cluster, in threes | 110 | 10,526 | 75,187 | every promise held |
| a cluster, in fives | 121 | 10,333 | 74,880 | every promise held |
| a cluster, in fours, with admin tasks | 123 | 10,490 | 78,155 | every promise held; 18 backups restored |
| a local store | 141 | 14,566 | 115,923 | every promise held |
| a local store, with admin tasks | 127 | 19,059 | 153,784 | every promise held; 22 backups restored |
| before it, all six with seed 1, at `72eb4af` | 576 | 66,096 | 464,374 | every check passed, but on the cluster **44 backups in a row failed** (bug 18). That now fails a run |
| that cluster and seed again, at `d3b20c7`, on 6 cores | 116 | 8,546 | 76,245 | every promise held; 26 backups restored, and none failed |
| after it, all six with seed 3, at `dab035a`, on 22 very busy cores | 548 | 62,264 | | every promise held; 37 backups restored |

The 677: 62 kills, 51 freezes, 29 wrong clocks, 112 partitions (69 one-way), 66 of loss or delay, 45 full disks, 35 losses of power (11 to all), 53 old or empty
disks, 4 losses of two disks at once, 33 of flipped bits, 6 of failing tasks, 2 failovers with a forgotten worker, and 179 crashes or stalls at a
`mkdir`, `fsync`, `link`, `rename` or `unlink`. A fault counts only if it is seen to strike. Each daemon has an ext4 disk of its own, which a loss of power
shuts down without a flush. Clients still reach a server that is cut off, so it has the chance to tell them something stale.

### On separate machines

Sixteen virtual machines at `d3b20c7`: three control machines of 4 cores and 16 GiB, twelve workers of 1 core and 4 GiB, and one for the checker. A loss of power drops
all unsynced writes, and came while batches were being acknowledged. After each round every daemon was healthy, and at the end `verify` found no difference.

| round | faults | batches | reads | verdict |
| --- | --- | --- | --- | --- |
| a new cluster loses power twice; then two workers at once, and a control machine; with all admin tasks | 7 | 3,059 | 31,929 | every promise held, [once a stray batch is left out](#a-batch-that-nobody-had-sent); 10 backups restored |
| one at a time, under 2,000 reads a second | 19 | 3,637 | 1,030,794 | every promise held |
| overlapping, under that load, while a NameNode saves an image every 20 s; with snapshots and pins | 26 | 3,050 | 1,017,098 | every promise held |

The 52: 12 losses of power (5 to all), 9 kills, 12 freezes, 5 partitions (2 one-way), 3 of loss or delay, 2 slow disks, 4 full disks, 2 wrong clocks, and 3 machines
destroyed and replaced by empty ones. Signals, full disks and torn files were seen to strike. For the rest, the hosts' word was taken.

### Time to recover on those machines

The longest time without service from any server, in seconds, from one or two tries each on those sixteen machines. Meanwhile 2,000 keys a second were read, from
three servers together. The rows for the leader predate [the standby](../docs/reference/benchmarks.md).

| fault | read | acknowledgement | new version |
| --- | --- | --- | --- |
| the leading server is killed; frozen; told to end | under 2 | under 3 | 21; 15; 14 |
| the active NameNode is killed; frozen | under 2; 4 | under 3; 5 | under 7 |
| the Spark master, ZooKeeper's leader, a DataNode or an executor is killed | under 2 | under 3 | under 7 |
| ZooKeeper's leader, a JournalNode or a DataNode is frozen | under 2 | under 3 | 8 at most |
| a worker loses power, freezes or is cut off | under 2 | under 3 | 11 at most |
| **must / goal,** for one daemon | 15 / 2 | | 60 / 10 |
| one machine with the leader, the active NameNode, the master and ZooKeeper's leader is cut off | 12 | 10, then 8 | 31 |
| power to all, of which 3 s were spent switched off | 22 | 26 | 44 |
| the worst of the overlapping faults | 27 | 29 | 47 |

Every must is met. The goal for reads is missed when the active NameNode freezes, and that for versions when the leader goes or a worker's machine freezes.
The long run, at some 70 reads a second, adds two cases. Reads stopped for 9 s when the active NameNode was cut off. They stopped for 12 s when a JournalNode was killed 5 s after
another had been cut off: that one had not yet caught up, though `cluster status` was healthy. In the last long run, on an overloaded machine, power to all stopped reads for 49 s and
versions for 70, and three overlapping faults stopped versions for 85.

### Fuzzing

Fuzzing, at `d3b20c7` with `-Dfuzz.scale=8 -Dfuzz.seed=2`: 12,000 corrupted batches, each accepted exactly if the oracle accepts it; 2,400 corrupted
archives; 24,000 corrupted HTTP requests; and every file of a store corrupted eight times. No crash, hang or wrong answer.

### Bugs found

Each is fixed. The sections above have the campaigns that found them.

| | what happened | now |
| --- | --- | --- |
| 1 | A Spark master that had been replaced removed workers from the record, and they were lost for ever | such a worker ends after about two minutes, and is started afresh |
| 2 | Each open file had three DataNodes reserve 128 MiB, so disks with 1 GB free refused six writers | smaller blocks. On your own HDFS, mind `dfs.blocksize` |
| 3 | A server that started on a full disk could not unpack zstd, and stayed broken | it ends, and is started afresh |
| 4 | A new leader waited 20 s for nothing, if no Spark master led yet | it waits for a master first |
| 5 | No ZooKeeper started after a loss of power to all, as its [first snapshot was empty](separate-machines.md) | it starts from its log |
| 6 | An application that registered during a master's recovery got no executors for 60 s | it waits for the recovery too |
| 7 | A ZooKeeper that had promised a later epoch never rejoined | the launcher brings about an election |
| 8 | A NameNode never started again, as a loss of power had emptied its newest image | a torn image is moved away |
| 9 | A new Spark master [forgot the live application](forgotten-application.md), and no version came for 216 s | the driver notices, and starts afresh |
| 10 | **An acknowledged batch could be lost:** a NameNode without its journal [answers a repeated call from memory](hdfs.md#an-answer-that-is-not-in-the-journal). Found by reasoning, and shown by `HdfsFaultsIT` | a change that met a failover is checked behind a barrier |
| 11 | Five more kinds of [torn file](launcher.md#torn-files-planted), planted and not met, kept a daemon from starting | the launcher clears them away |
| 12 | An interrupt broke Spark's logging for a server's whole life | that class is loaded at the start |
| 13 | After a deployment, a run that had lost its race **published the old code's tables** over the new, until the next run | each try takes the job anew |
| 14 | A backup that died held up clean-up for a day. Found by reading | for ten minutes |
| 15 | A backup never ended while versions kept coming | it [halts clean-up](inbox-and-backup.md#backups), and needs no pause |
| 16 | A full disk left a hole in a ZooKeeper's log. After a later loss of power it served a wrong tree, and no Spark master was elected | a ZooKeeper that joins takes its leader's whole tree |
| 17 | **An acknowledged batch could be lost:** a block that was written, but never journalled, was [served as a later file with its id](hdfs.md#a-block-that-is-not-in-the-journal). Found by reasoning, and shown by `ReusedBlockIT` | a repeated request for a block passes a barrier first |
| 18 | After a writer died on HDFS, [every backup failed](#backups-that-failed-unnoticed) on its unfinished file | a backup leaves such a file out |

Independent reviews of the code found [more](safety-review.md), each now with a test.

**Release 0.1 had the following bugs.** Independent trials found most of them, and we found the rest while looking for their siblings.
Those in bold gave a wrong answer or lost data.

| | what happened | now |
| --- | --- | --- |
| 19 | **A wrong `min`, `max` or `top` was published** when a key became hot and cooled down within one run, so that a [retraction took another route](routes-and-thresholds.md) than its row | a sender keeps spreading such a key, and a stray retraction stops the run |
| 20 | **A decimal lost its scale,** so a job saw 1.5 for 1.50, and `verify` agreed | [scales are kept](values.md) |
| 21 | **A line with `"deleted": "true"` was taken as an upsert** | it is refused as bad input |
| 22 | **Without a UTF-8 locale** `get` found nothing for some keys, and a batch could be accepted twice | arguments are UTF-8, and hashes and names do not depend on the locale |
| 23 | `get` lost the sign of -0.0, and failed on very long decimals | both are kept |
| 24 | One bad response in a WARC had the whole batch refused, or made `submit` spin. Responses without `Content-Length` were skipped | a bad one is skipped and counted, and those without a length are read |
| 25 | **A map that used `ServiceLoader` found no plug-ins,** and published wrong rows | a job runs under [its own class loader](job-identity.md) everywhere |
| 26 | **A job whose plan had changed ran on the old state,** and filled a new table from the last batch alone | the job's identity covers its plan |
| 27 | `verify` deployed a rebuilt jar into a backup, and an upgrade trusted a jar's size and time | commands that read never write, and jars are compared by their bytes |
| 28 | **Clean-up emptied the folder behind a symbolic link.** It, `export` and `demo` also deleted files that they had not made | they [follow no link, and delete only their own](what-may-be-deleted.md) |
| 29 | **The inbox deleted hidden and late files that no batch had read,** and a hard-linked or still open file could lose an accepted batch | unread files go back to the inbox; a linked file is copied, and an open one refused |
| 30 | **A backup succeeded without the files of a pending batch** | it fails |
| 31 | The launcher took a log in an unknown format for a torn one, and cut it without keeping a copy | it stops at an unknown format, and copies a file before it cuts it |
| 32 | One page exhausted the heap and killed ten executors, or held a run for hours, without being named. A job's `System.exit` ended the server | [the record is named](../docs/guides/quarantine.md) within three attempts or 20 s of CPU time, and can be quarantined |
| 33 | A join took quadratic time when a key lost many rows on one side and gained many on the other | it [pairs only rows that exist together](join-delta-rule.md) |
| 34 | Clients without a token that never read their answers made `/healthz` answer 429 | an unread answer holds no thread |
| 35 | On 1,000 machines `verify` never finished, as a few missing links made a whole stage start again and again | fetches [are relayed](damaged-network.md), long runs replicate their shuffle output, and healthy tasks run on. `verify` has since [finished there](thousand-run.md) |

Independent reviews found these in the new code, before it was released.

| | what happened | now |
| --- | --- | --- |
| 36 | **A job's function that was cut short left its static fields half updated,** and a later version had a wrong row. The causes were `cancel`, the time budget, an exhausted heap or stack, `exit`, and a later map's failure | the function runs to its end, or the job's classes are loaded afresh |
| 37 | **With decimals that differ only in scale, a job's own reducer left rows behind** | the engine enforces the reducer's laws for scales |
| 38 | **A delete that carried its record's tag was dropped by `--only-new`,** as if the record had been left out | such a line is refused |
| 39 | A record of 0.1 that happened to end like a blob pointer was read as one, which stopped every run | a pointer carries a seal that a record cannot imitate |
| 40 | A backup could lack the input of a pending rollback, and a rollback could starve under a stream of batches | a rollback first [takes a lease on its version](../docs/internals/store.md), and a backup checks for that lease |
| 41 | A leader that had been overtaken could still quarantine a record | an overtaken run quarantines nothing |
| 42 | A backup from HDFS copied one file at a time, and took minutes on a busy store. A campaign failed on it | it copies 16 at a time |
| 43 | Refused uploads that overlapped could put a run off for ever | a run waits for uploads for 30 s at most |
| 44 | A server that had just started froze for over a minute when a thousand requests came at once | its first requests [start a few at a time](slow-start.md) |
| 45 | A store's very first batch, submitted while a `deploy` changed its schema, could be misread | the first batch seals the schemas, and `deploy` commits on condition that they have not changed |
| 46 | With one corrupt replica and two that could not be reached, a file could be judged damaged. Found by reading | every replica must fail its checksum |
| 47 | A preferred worker never fetched the rest of a file that a lookup had touched first, so its ticks kept waiting for HDFS | the cache counts the pages that it really holds |
| 48 | A retried write to ZooKeeper could leave a server's count of uploads wrong, which delayed runs | the server writes its count again when it sees another |
| 49 | **`--only-new` could omit a record that a rollback had undone,** in an input that only a job still being built had | a rollback drops the fingerprints of such an input |
| 50 | **A server that stalled for ten minutes inside the commit that switches jobs could move away a costly map's published answers** | it leaves them if the commit may have taken effect |
| 51 | **After a file that `define` reads had changed, `deploy` backfilled nothing,** and the tables mixed both | `deploy` [compares signatures](redeploying.md), and `run` and `status` warn |
| 52 | **Four kinds of edit to a costly map kept its old answers,** and `verify` passed. Two maps with one name and label shared their answers | a costly map needs a version label, and such a pair is refused |
| 53 | **One job's time zone or system property changed another job's rows** | such a job is refused |
| 54 | **Edits to seven kinds of captured JDK object, such as a `Pattern`'s flags, kept stale state** | their state is part of the signature |
| 55 | **An executor kept a job that it had defined during an edit of a file,** even after the edit was undone and the job deployed again | a deployment makes executors define it again |
| 56 | **A new delete marker turned deletes into upserts** | it is refused |
| 57 | **An upgrade made a cancelled job live** | an upgrade follows the live job |
| 58 | **A job that was superseded just as it went live published null for its new field** | it gets its fields back |
| 59 | **A WARC snapshot deleted pages** that were answered with a 304 or a revisit record, or whose fetch had failed | the first is refused, and the second needs `--confirm` |
| 60 | **WARC pages were skipped or garbled:** Brotli, stacked encodings, a response after a 1xx, a late `<meta>`, legacy labels, UTF-16, and a `Content-Length` that was too small | they are [decoded as browsers do](web-archives.md) |
| 61 | **A compressed file cut to nothing, or a pipe sent to a server, was accepted as an empty batch,** so a snapshot deleted its pages | both are refused |
| 62 | **`verify` passed a backup that could not be restored** | it [reads all that a restore needs](restore-and-room.md) |
| 63 | The backup before an upgrade stopped the running 0.1 server | a pin keeps the format that the store has |
| 64 | A page on which jsoup throws failed every run of `webindex` | it has no terms and no links |
| 65 | Large records exhausted the heap when they were quarantined, listed or compacted, and then every run failed | they lie in [blob files](quarantined-bodies.md) |
| 66 | One page froze a server in garbage collection, and was never named | the watchdog stops a task when collections free nothing |
| 67 | Killed runs could fill the disk for good. A failed rollback held up clean-up for a day. Deleted bodies that shared a file with another input were never freed | each gives its room back |
| 68 | A job that was not live stopped the live one: by its failing costly map, its record's constructor, a cancelled field, or the name of a step | its code never runs in the live job's runs, and an unused schema version is [retired](jobs-that-are-not-live.md) |
| 69 | Retired jobs filled a server's heap | they are unloaded |
| 70 | The write token could test guesses against the kept input, and the read token saw errors that quote records | `--only-new` is withdrawn, receipts are encrypted, and such messages need the admin token |
| 71 | Huge HTTP headers in a WARC stalled `submit` | a response's headers may take 256 KiB |
| 72 | **A step whose rows depended on a logger's level kept its state** when that level changed | a step that can read the level is backfilled |
| 73 | Work on a backup with `--spark` ended the application of the original's servers, since a copy has the same id | the application's name includes the store's location |
| 74 | Executors of a team's own cluster lacked the libraries for WARC and Brotli | they are sent with the application |
| 75 | **A streamed answer that met a Java `Error` could end as if it were whole** | the connection is broken first, whatever the failure |
| 76 | A lease that ended on a full disk held up clean-up for ten minutes | its holder leaves an empty file, which clean-up honours |
| 77 | Without the shuffle plug-in, a run on slow links never ended | Spark's own timeout applies |
| 78 | On a busy machine, a `run` whose job had leaked the whole heap could die without its message | the heap's reserve is given up wherever an attempt runs out of memory |

Bugs 38 and 49 were in `submit --only-new`, which is withdrawn. Independent reviews found four more in the fixes of bugs 65 to 68, before those were merged. A NameNode's failover could lose the
marker of an abandoned draft, so that a version was published without its files. An earlier build could open an upgraded store, and miscount its quarantined bodies.
The first detector of a thrashing collector blamed the records of jobs that were only slow. And a restored backup could retire a schema version that one of its batches had.

## Two long tests before release 0.3.1

**`PlantedBugsIT`'s commit without its fence** stopped the product during the campaign's first wait, so the record was never checked. The first guess was that only this wait had to tolerate a stop.
Short repeats disproved it: in 5 of 11 runs that stopped, neither `ONCE` nor `WHOLE` was broken. The product now notices a replaced log entry, and stops before a client sees harm.
The test is about the checker, so it now plants the loss of those two checks as well, and asserts what it did before. In six runs of six, `ONCE` then broke over 300 times.

**`YarnIT`** got no container on a disk with about 21 of 252 GB free. A NodeManager shuns a disk that is over 90% full at its start, even with its health checker off. The tests' YARN now has that threshold at 100%.

A review found that a stop alone can break `ONCE`, by leaving a place without a known owner. The test of the fence now also demands two answers that contradict each other.

**`ReadsTest`** overtook a read at the next file that any thread opened. On a busy machine that was the clean-up's, a second after the first run, and the status rightly said version 1.
A pause of two seconds repeated it. Now only the read itself sets off the overtaking, and the test passes with that pause too.

## What release 0.3 left unchecked

[One review under faults](promises.md) ran `webindex` with web archives, ingest processes, markers, sources, a sink, rollbacks and deployments together, on HDFS and on two S3 servers.
At `077be073`, its 6,361 batches met 45 faults with no loss and no wrong answer.

- **Size.** The first crawl has 800 pages, and no record exceeds 0.6 MB. No campaign had over twelve workers, and the last on separate machines was of release 0.1.
- **Other platforms.** Every cluster is our launcher's, on Spark 4.3. None used YARN, Kubernetes, borrowed executors or Amazon's S3.
- **Other jobs and inputs.** The job is always `webindex`, and a deployment changes only the length of one list. There are no schema changes, costly maps, checks, connectors, WARC files, inbox or tokens.
  That review under faults had all of these but checks and tokens, though its only connectors were folders and PostgreSQL. Its machine was too busy to judge times, and its tools are not in this repository.
- **Some combinations:** upgrades under faults, an operator's commands under wrong clocks, `--keep-for`, and reads of versions far behind a full version.
- **Housekeeping.** The checker does not measure whether clean-up keeps up. The load never pauses, so it cannot show that an idle server wakes.

Full runs under failing links are checked by:

```sh
# As root: full runs and `verify` on 16 workers, while links fail and machines die.
qa/fault-tests/isolated java -jar qa/fault-tests/target/fault-tests.jar full-runs dist/target/deltaforge /tmp/runs \
  none none missing_links slow_machine missing_links_and_deaths
```

## Before release 0.4

These ran on one busy machine. None broke a check of exactness, wholeness, order or acceptance.

| campaign | minutes | faults | result |
| --- | --- | --- | --- |
| `stock-spark`, a little before the last fixes | 12 | 59 | every promise held |
| the same, aimed at workers and executors | | 31 | the harness waited for a killed child of a frozen parent, and gave up. Mended, not repeated |
| `noisy`; `loops`; `local-loops` (`long-run DIR 1 8`) | 8 | 19; 21; 27 | every promise held |
| `local-noisy` | 8 | 7 | `strace` hung while all three servers were struck, so `SERVED` broke. The harness now kills it |
| `local-noisy` again, with the same seed | 8 | 47 | **`SERVED` broke: a backup had not ended after eight minutes** |

**That backup is an open bug.** Three backups before it had rightly failed on a flipped block in an older version's table, and a full run, which repairs that, took 240 s. Three servers were publishing about 18 versions a second.
Stack samples showed the backup in `InventoryCheck.inOlderTables`, reading the state of each later version for each kept one. We do not know whether it would have ended.

**`.ci/long` had two failures** on the release's product code, `66c65dc5`. `ReadsTest` outlasted a deadline, and was mended. And at a load of about 80, `a-record-ends-one-resident-worker-after-another` got 503 for the record that fills the heap: no worker answered. The next run quarantined it.
We suspect that the leader forgets the deaths once it has blamed the record, and then waits 15 s instead of 60 for the workers' restart. That is neither confirmed nor mended.

The other campaigns of `long-run` have no run on this release's last code.

## After the work on speed

All had seed 1, and five cores, but for `pairs`, which had two. The first four ran two at a time, which starved them, so they have few faults.

| campaign | build | minutes | faults | versions | longest wait for one, s | result |
| --- | --- | --- | --- | --- | --- | --- |
| `local-noisy` | `0d5408279` | 8 | 13 | 1,453 | 61 | every promise held, but it never came to flipped state |
| `noisy` | `0d5408279` | 6 | 8 | 214 | 67 | every promise held |
| `worker-links` | `0d5408279` | 6 | 26 | 254 | 26 | every promise held |
| `local-blobs` | `0d5408279` | 4 | 22 | 946 | 14 | every promise held |
| `local-noisy`, with the cores to itself | `443e3e9a0` | 8 | 32 | 3,566 | 26 | every promise held |
| `pairs` | `443e3e9a0` | 6 | 51 | 990 | 8 | every promise held |

The last `local-noisy` has the seed whose backup never ended. It met flipped state and a full run that repaired it, and restored 12 backups. It published about 7 versions a second, where the failed run had 18.
Two tries came before these. The first met [a bug of the harness](bugs/a-campaign-waited-for-a-server-whose-worker-it-had-killed.md), and the second was ended before its first fault, as it shared a folder with the first.

## Eleven campaigns before release 0.5

All had seed 1 and four minutes. They ran two at a time on eight cores, beside builds, and on the code of that hour, before the release's last fixes.

| campaign | faults | versions | longest wait for one, s | result |
| --- | --- | --- | --- | --- |
| `admin`; `blobs` | 27; 16 | 182; 265 | 38; 26 | every promise held |
| `alone`; `threes` | 12; 24 | 253; 258 | 18; 26 | every promise held |
| `grid`; `stock-spark` | 21; 16 | 110; 195 | 15; 28 | every promise held |
| `loops` | 6 | 188 | 67 | every promise held |
| `local-admin`; `local-blobs-admin`; `local-repairs` | 21; 18; 18 | 2,196; 1,529; 1,343 | 2; 4; 51 | every promise held |
| `passing` | 16 | 205 | 25 | nothing broke, but [`CONTAINED` had no check](bugs/a-campaign-never-saw-its-poison-page-in-quarantine.md) |
| `passing`, with the harness mended | 16 | 189 | 22 | every promise held |

`repairs` [broke `SERVED`](bugs/records-that-end-ingest-processes-make-cluster-up-give-up.md), and passed after the fix, with 8 faults and a longest wait of 67 s.

## All campaigns, for release 0.5.0

All 24 had seed 1 and four minutes, a fifth of the default. They ran four or five at a time beside `.ci/long`, at a load of about 130 on 32 cores, so they have few faults and long waits.
Those of the first five rows had `90242ec4f`, and the others `9756cc5a5`. Later fixes, among them those to the election and to cut-off uploads, are not in this table. `threes`, `fives`, `repairs` and `local-noisy` held again on `d7e7074d6`, with 18, 19, 6 and 8 faults, and longest waits of 25, 93, 65 and 62 s at a load of up to 140.

| campaign | faults | versions | longest wait for one, s | result |
| --- | --- | --- | --- | --- |
| `alone`; `threes`; `fives`; `admin`; `blobs` | 10; 24; 29; 32; 18 | 324; 430; 148; 541; 578 | 20; 21; 31; 22; 28 | every promise held |
| `links`; `worker-links`; `worker-grid` | 17; 21; 15 | 136; 294; 273 | 15; 16; 15 | every promise held |
| `repairs`; `passing`; `noisy`; `loops` | 11; 14; 8; 10 | 541; 357; 417; 364 | 40; 21; 43; 45 | every promise held |
| `local`; `local-admin`; `local-repairs`; `local-loops`; `local-blobs-admin`; `local-blobs-repairs` | 17; 24; 17; 13; 16; 14 | 650; 2,221; 666; 646; 1,009; 631 | 25; 3; 53; 48; 3; 43 | every promise held |
| `local-noisy` | 8 | 1,056 | 47 | **broke `SERVED`:** [a plain repeat never got past an endless function](bugs/a-plain-repeat-never-got-past-an-endless-function.md) |
| `local-noisy`, after that fix | 14 | 1,178 | 33 | every promise held. We did not check that it met the same case, which the fix's tests force |
| `grid`; `stock-spark`; `stock-links`; `local-blobs`; `pairs` | 21; 16; 21; 25; 35 | 181; 346; 165; 1,067; 182 | 15; 22; 17; 20; 18 | every promise held |
