# Stores on S3

## The problem

[The log for buckets](object-store.md) had only met a bucket in memory. S3 adds lost replies, throttling, multipart uploads, and 20 to 50 ms for each request.

## The client

| question | choice | what lost |
| --- | --- | --- |
| The SDK turns a lost reply into 412 | Each object has a random mark in its metadata, which is read only after a repeated try | ETags cannot tell two writers of the same bytes apart |
| 409 on completing an upload | Abort and fail, and the task writes the file again | To start again we would have to keep all its parts |
| Hundreds of open files | A part above 1 MiB waits in an unlinked temporary file | Buffers of 8 MiB in the heap |
| Checksums | In headers | The SDK's signed chunks: rclone saved their frames as content |

The SDK retries neither a body nor a listing that is cut off. Tests through a faulty relay found both.

## Round trips

A trace of a warm tick showed about twenty confirmations in a row, each of four looks: the next slot, the epoch's marker, the era's marker and the slot.
Eras existed only so that epochs' markers could be deleted. Now those stay, at one empty object for 32 commits, and a confirmation takes two round trips and a poll one. `9c5940a7` still has eras.
One round trip would need a cleaner that waits between marking and deleting, so safety would rest on clocks. One listing of slots and marker would need listings to be atomic.

Cold, a small run has one task, whose 16 threads fetched pages. It now has up to 64, which share a fetch of the same page. A new process reads an epoch of the batch log at once.

| three runs each, in turns | `9c5940a7` | `62ec00e2` |
| --- | --- | --- |
| warm tick | 2.1 to 2.8 s, 330 to 372 requests | 1.2 to 1.7 s, 163 to 238 |
| of that, after the last upload is accepted | 1.1 to 1.3 s | 0.7 to 1.0 s |
| cold tick | 10.1 to 11.8 s | 7.2 to 7.6 s |

These changes were not timed one by one, and the second commit also packs uploads.

## Late duplicates and late files

Late duplicates could bring back a deleted upload for a second batch to adopt. A tombstone costs one put and one look for each adopted upload. To keep its entry until the fence passes would keep the log for a day.
A draft's folder is searched for late files at the ages of 16, 256, 4,096 versions and so on. A daily sweep of everything would need a saved time, and every kept version's state at once.

A backup deletes a few files and writes them again: its charter, its last retention entry, batches that came too early, and files that have grown. A late duplicate of such a delete damaged a finished copy.
`deleteForReuse` now sends one request, and repeats it only if it was turned away. After any other failure it waits for the object to go, or else fails the backup. That is 40 lines.
Conditional deletes lost because MinIO ignores the condition. New names would have served only the charter, since entries and data files must keep theirs.

Two gaps remained, which `LateRequestsTest` shows. A late put brought back a batch that a backup had cut. So a copy of a store that moved on now copies its logs once more, to a home that never had other entries.
To fill the cut slots with empty entries lost, since somebody might copy one over the original's.
And a repeated restore lost a file to the delete of an earlier try. So a copy to a bucket leaves surplus data files to clean-up. While it deletes one to write it again, it keeps a note in the bucket, and a restore that finds a note asks for another prefix.
To refuse every repeat would be simpler, but a large restore could then never go on.

A third gap was a `clean` between two tries: the second try copied the expired files again, and the late deletes took them. So a copy's first clean-up leaves a note for good, and a repeat then replays batches, as it does on a store that has published.
A note only while deletes are under way lost, since a delete that succeeded on its second try may still have a first on its way. The rule is 25 lines.

## The campaign

`S3ClusterIT` passed with 22,000 faults in 295,000 requests. Its first two versions never reached the clean-up that the leader was to sleep through, because leases kept all versions:
ten minutes for a killed leader's deployment, and over an hour for uploads that were cut off. At first the test was changed to avoid both. An independent review undid that, and the system was fixed instead:
an upload's lease is now short, and clean-up ends a dead build's lease once another build has replaced the job. The first version then passed at its first run, with 13,600 faults in 226,000 requests.

A later build passed again, with 15,300 faults in 252,000 requests.

## A wide tick's requests

One process shares its cache among all shards, and so hides requests. `qa/benchmarks/s3-executors` starts real executors instead.
On 125 of them, with a million pages and 990 uploads through one server, three warm ticks of `cd8a490a` took 1,845 to 1,879 requests. About 470 accepted the uploads, 273 wrote segments, and 937 read only 14 packs.

| change | gain, in single runs on 8 executors |
| --- | --- |
| Round robin gave every shard members of most packs. Now they swap shards, so that each pack has few readers. To give all splits out in runs lost on paper, since a large upload's parts would meet in a few shards | 18 reads of packs in place of 115. On 125 executors that should save about 800 requests, which was not measured |
| A lone server polled every 20 ms for a minute after any read. On a bucket it now polls every 500 ms | The requests after a tick fell from 4,790 to under 200. The benchmark stops counting below 20 a second, so the rest of that minute's polls, some 600, are not in that figure |

A warm ingest process sent exactly one request for an upload. With 990 such processes each upload is a pack of its own, so by our estimate a tick takes about 2,900 requests, or 3,900 if each also fetches a new segment of fingerprints. That was not run.

## What is left

- An interrupted export leaves its staged files, and a killed `init` its few logs.
- A cluster cannot switch to a restored store, as it can on HDFS, since nothing fences the old one.
- Keys do not start with a hash, so cold reads share a few prefixes.

## What a tick costs

At `62ec00e2`, with 20 ms added to each read and 50 ms to each write, a tick of 8 uploads on 200,000 pages took this long (three runs of `qa/benchmarks/run s3 --ticks 4`, on 8 cores of an AMD EPYC):

| cache | until a reader sees the tick | requests, with clean-up |
| --- | --- | --- |
| warm | 1.2 to 1.7 s | 163 to 238 |
| empty | 7.2 to 7.6 s | 2,247 to 2,463 |

At `cd8a490a`, a warm tick of 990 uploads on 125 executors took under 1,900 requests (`qa/benchmarks/s3-executors 125 --pages 1000000 --uploads 990 --partitions 250`).
