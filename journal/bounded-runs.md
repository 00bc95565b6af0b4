# Bounded runs

## The problem

A run took all pending batches. A server with 128 MB acknowledged 60,000 small ones, ran out of heap in every run, and went on accepting. At the other end, a build of 4 billion pages is one run of many hours, which a crash loses whole.

## Many batches

A run takes a prefix of the pending batches, which is what any earlier run would have seen. Two exceptions keep promises that a single run gave:

- It always reaches the last pending rollback, or a version would show what the operator has already undone.
- If it fails for a lasting reason, it tries four times as many batches, up to all. That one rule covers poison records, held checks, damaged batches that a snapshot replaces, and undeclared inputs.

So the whole backlog must still fit in the heap, and its limit follows the heap. A fixed limit would be too high for a small server or too low for 330,000 uploads a half hour.
A full backlog at first kept out the batch that would correct a failed run. A reserve that opens when runs fail would be filled by the stream that filled the backlog, and only the sender knows which batch is the correction.
So the sender says so in the id, which every client and route already carries.
A replay after a restore has no limit, since its batches were acknowledged.

## One huge batch, snapshot or rebuild

[Slices](../docs/internals/store.md#publishing-a-version) are ordinary runs whose states are saved in the draft and never published.

| option, all rejected on paper | why not |
| --- | --- |
| Slices by ranges of keys | Every part holds all ranges, so each slice would unpack the whole batch. |
| A build as incremental runs on its parts | The job would meet records that a later line replaces, and a full run is the way past a record that cannot be retracted. So a full run first stores, and then maps. |
| A rebuild by ranges of partitions | Few shards would have work in each slice. |
| Hidden entries in the version log | Every reader, cleaner and backup would have to skip them. |
| Slices outside the phases | A rollback's size is known only inside them. |

A successor joins the dead run's draft and writes to the same folders, so clean-up needed no new rule: the markers that protect a draft from being abandoned already work for any number of writers.
Joining a branch changed one rule, that an aim never falls. The Spin models do not cover two writers of one draft.

A job with a costly map has no slices. A failed run moves its answers out of its draft, where a checkpoint would name them.

## What an independent review found

- A deployment's build that filled the disk kept its slices, and each retry renewed their lease. It now gives them up, as a run does.
- A checkpoint's name covered the files of its parts, which each attempt at a rollback writes anew. So a rollback never resumed. The name now covers the batch's content and the parts' sizes.

Two local fault campaigns of three minutes, one with repairs and one with admin tasks, ran with slices at 15 KB a core, runs of 12 batches and manifests of 128 items. Three servers raced for 4,730 versions under 37 faults, and every promise held.

## Poison records and markers in slices

A poison record in an incremental slice at first made the run take all later slices at once, since one of those might replace it. Turning into a sliced full run would be bounded, but costs thirty slices for one at full size.
Now the record is quarantined between slices and released at the start of each (`DeferredRecords`, 70 lines). The rules of quarantine do not depend on how batches fall into runs, so no operator changed.
Its test also showed that a run gave up its slices each time it took in more batches. It now keeps them until it has failed on all.

Markers at first counted as no bytes. But after a rollback or a snapshot, each of them is a whole record to read and map. A part now notes their size.

## What slices cost

Later slices are incremental runs, so they look up and retract the totals of earlier ones. On 300,000 pages of `webindex`, measured once on a busy machine, with equal digests:

| core-seconds | in one run | in five shares |
| --- | --- | --- |
| the build | 65 | 88 |
| a rebuild | 60 | 79 |

The store then took 918 MB against 638, before any idle compaction. So slices begin only at 16 GiB a core, where a run takes many minutes, and where the build's shuffle might not fit.
On workers with 22 GB free, a build of 6.6 GB a core was not sliced, though it shuffled three times its bytes. So on Spark a slice is also at most a quarter of the free scratch disk.

## Why `verify` has no slices

A rebuild's slice saves its state in the store, and the next slice is an incremental run on that state. But `verify` only reads a store at rest, and is meant to check the incremental path without using it.
To divide the keys among passes would need no state. But a later stage needs the rows of all passes, so each further shuffle multiplies the passes. Neither is a small change, so this is [a known issue](../README.md#known-issues).
