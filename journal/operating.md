# No ordinary event costs data or hours

**Problem.** At 160 TB a full run takes about ten hours. An outage of 30 s started one, an upgrade stopped the whole cluster, and workers could leave only one at a time, from the end of a list.

| question | chosen | lost, and why |
| --- | --- | --- |
| Where is state waited for? | In the one place that starts a full run for damage (`StateOutage`). The reader still gives up after 30 s, and says that the file may return | A longer wait in the reader: it does not know what a rebuild costs, and a backup or a table's read would hang as long |
| For how long? | Three minutes, and a tenth of the rebuild at 4 MiB a core-second | Only a share: a small store would rebuild at each restart of a switch. As long as the rebuild, as in ski rental: needless, since the full run is abandoned if the file returns |
| How do NameNodes learn of workers? | `node` follows the description, and has its NameNode read the zones and the retired hosts again | A command that calls the NameNodes: a restarted one would forget |
| How does a worker leave? | It stays in the list, and is named in `retired`, so that no other daemon's name or port changes | |
| How does data reach new workers? | One pass of our own over all blocks, which has DataNodes copy them (`Rebalancer`) | Hadoop's balancer. Its command takes no tolerance under 1% of a disk, so it moves nothing while disks are large for the store. With a smaller one (`a03af8dce`) it never ended: it goes by free space, which caches and open files change. For 28 MB of files it wanted to move 26 to 440 MB in each of 19 rounds |
| How do logs get five replicas? | They are written with five, above 20 DataNodes | Raising the count afterwards: under load, blocks would always be short, and the runbook waits for none to be |
| How is a lost file put back? | `repair` checks the whole backup, and renames its copy over the file | Setting the file aside first: a run in that instant would find it missing, and rebuild |
| Which releases mix? | Those with one protocol number and state format | A leader that uses only its own release's workers: a third of the cores at worst, all cold |
| An executor that Spark decommissions | We turn that off, and treat its end as any loss | Polling for it needs a private type of Spark's, in three adapters |

A new store gets 40 partitions a core instead of eight. On 100,000 pages and two cores of a busy machine, a tick of 2,000 lines took 0.075 and 0.078 core-seconds with 128 partitions, 0.062 and 0.083 with 1,024, and 0.075 with 16,384. A build wrote 3% more with the last.

## What went wrong

- `BlockPlacementPolicyRackFaultTolerant` forgets the DataNodes that a client has excluded when it falls back to fewer zones. So until the NameNode misses a killed zone, all five attempts of a write could fail within a second. Failed pipelines now pause.
- After a failover HDFS kept the replicas that had been moved, since it waits for each DataNode's next full report. `cluster balance` now asks for those.
- A Spark master that thaws still leads for a moment, and declares every worker lost. Versions then paused for 15 s.
- Records that `repair` had named were dropped as unchanged when they came again, since no reader had met the damage. It now sets the store's flag.
- A small run keeps keys and bodies in one file. If that is lost and in no backup, not even the keys are known, and only `restore --salvage` helps.

## The trial

`OperationsIT` has three zones, six to nine workers and 8,700 pages, of which `wget` fetches about six a second. It froze the active NameNode's zone for three minutes, lost a zone with its disks, added two workers, retired two,
used a spot worker, froze the holders of some state for two minutes, and upgraded zone by zone. After each event the tables equalled a rerun, and of over 600 versions only the first was a full run.
On a machine with three times as much work as cores, versions paused for 14 s at the freeze and 20 s at the loss. It passed once, and has not run on separate machines.

Caches hid the frozen state there. `an-outage-of-two-minutes-starts-a-full-run.py` empties them: its run waited, and ended after 103 s as an incremental one.
The second release is the same build with another name in every jar. On a local store, `webindex` was then deployed anew, and every step kept its state.
