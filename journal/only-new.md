# Sending only what is new

**Replaced** by [Markers for unchanged bodies](markers.md).

**Problem.** A crawler refetches pages of which 98% are unchanged, and release 0.1 unpacks, parses, hashes and writes every one. The upload was
over a quarter of a tick's cost and half of a recrawl's. We wanted the client to leave those pages out, with exactly the result of sending them.
We built that as `submit --only-new`, and [withdrew it](#why-it-was-withdrawn) before it was released. Up to that section, this page describes code that is gone.

## Who decides that a record is unchanged

Only the last of these was built. The others lost on reasoning.

| option | verdict |
| --- | --- |
| The client drops each line that it has sent before | Wrong as soon as a key has two writers, or after a rollback or a restore. Nobody would notice |
| The client first asks which records the store has, and then sends the rest | Two requests, and the answer may be stale by the second, so the commit needs a check anyway |
| The client computes the store's fingerprints, and needs no cache | It would need the store's secret and the engine's encoder. A hash of the raw line does not work, because `fetched_at` differs at each fetch |
| The log holds the omissions, and the run checks them | The run looks the keys up anyway, on all workers. But a false claim would be found after the batch was accepted, when its body is gone |
| **The server checks each omission before it accepts the batch** | Chosen. The log holds ordinary lines, so runs, clean-up, rollbacks and backups need no new rule |

[Earlier](ingest.md) we rejected lookups at ingest for two reasons. One was that a version would have to be kept until the batch is published. That does not apply here, because
a true claim means that the line changes nothing, so nothing refers to the old body. The other was a remote read for each line, and that one came true (below).

An omitted line still counts towards the batch's content hash, through the fingerprint in its tag. That makes a repeat a duplicate, whatever it omits.

## Cost on one machine

The synthetic crawl with 400,000 pages, one gzip file for each batch, and warm servers that took turns on 4 cores of a heavily loaded machine. All tables had the same digests after every batch.
The figures are core-seconds with compaction included, as means of 36 ticks and of 3 recrawls.

| | tick: server | of that, the upload | client | recrawl: server | of that, the upload | client |
| --- | --- | --- | --- | --- | --- | --- |
| 0.1 | 0.39 | 0.118 | 0.013 | 8.1 (7.1 to 8.6) | 4.4 | 0.25 |
| only new, `d70d279` | 0.27 | 0.047 | 0.15 | 4.3 (3.9 to 4.7) | 0.80 | 5.6 |
| 0.1, again | 0.37 | 0.103 | 0.013 | 7.5 (7.4 to 7.8) | 4.0 | 0.24 |
| only new, `10a032f` | 0.28 | 0.041 | 0.13 | 3.7 (3.3 to 4.4) | 0.69 | 5.7 |

The server costs 0.69 to 0.74 of 0.1 for a tick, and 0.49 to 0.53 for a recrawl. **The targets of 0.4 and 0.35 are missed by this change alone.** What is left is mostly the run, which
costs 0.24 of the tick's 0.28, so even a free upload would not reach them.

**The work moves more than it shrinks.** The client that sends everything only copies a file that is already compressed. This one unpacks, scans and hashes it, at 14 µs a line, so client and
server together cost more than before. The client's figure includes gzip, which a crawler that passes its lines from memory does not pay.

An independent review made the client scan eight bytes at a time. On a busy machine, a warm client's batch of 60,000 unchanged pages went from a median of 0.81
core-seconds (0.70 to 1.13) to 0.70 (0.57 to 0.81), in eight uploads each. We had hoped to halve it, but `zcat` alone takes 0.7 for those files, so gzip seems to be most of what is left.

## A thousand writers at once

A batch is checked without any lock, and the commit fails only if a batch in between wrote one of the omitted keys. To require that the log has not moved at all would let
one writer in for each round. Small batches list their keys' hashes in the log, so that a thousand checks do not each open a thousand files.

`OnlyNewCrowdIT` has 1,000 writers on three servers. In one of its tests, each of 200 keys has about ten writers that disagree, and 100 writers send whole lines.

| after a conflict | writers that ended up sending everything, of 900 |
| --- | --- |
| the client tries the same again, four times at most (`d70d279`) | 8 |
| **the answer names the contested records, which the next try sends, eight times at most** | 0 |

The second also commits batches with a precondition ahead of the others that wait with them, and offers a batch more often. We did not measure these apart.

## Lookups on HDFS

The first version assumed that a lookup costs far less than a page. On HDFS it cost eight times as much as sending whole lines, since each upload read the indexes and blocks for its own keys.
Here 1,000 clients upload a recrawl of 400,000 pages at once to three servers with heaps of 2 GiB. The store has 256 partitions, and the whole cluster shares 4 loaded cores.

| core-seconds until all are accepted | servers | HDFS | slowest upload |
| --- | --- | --- | --- |
| each check reads for itself (`10a032f`), once, with lookups not yet warm | 153 | 226 | 90 s |
| **checks share a cache of 32 KiB pages**, just after a restart | 41 | 34 | 32 s |
| the same, twice more | 24 and 17 | 30 and 29 | 17 and 13 s |
| whole lines as zstd, twice | 17 and 14 | 29 and 27 | 30 and 12 s |

No writer had to send everything, and submitting the same lines whole afterwards changed no record. With 400 small pages for each upload, omitting them saves the cluster no CPU.
Most of the cost seems to be that of a batch as such.

**This does not scale to a very large store.** The cache has a sixteenth of the heap. Fingerprints beyond that cost remote reads again, which the first row puts at up to 1 ms for each omitted
record. We did not measure a store of that size. Two designs would avoid those reads, and neither is built: the workers that cache a partition could answer its lookups,
or tags could carry an input version, to be checked against a saved list of the keys that changed since.

## How it is checked

`RandomOnlyNewIT` gives one history to a store with plain writers and to one with only-new writers, and compares every answer and version. `OnlyNewTest` commits a rival's
write, snapshot or rollback between a check and its commit. We planted four bugs by hand: no precondition, and a check that ignores pending batches, a pending rollback, or quarantined records.
The second survived the one seed that we first tried, because all writers agreed on each page's text. Now each writer resends its own last revision, and two of three seeds find that bug.

A wider run of seeds then found two real differences, both in the guard against a snapshot that deletes most of its input. The guard counted a quarantined record only if a
pending batch had sent it again, so an omission changed its verdict. It now counts all quarantined records, which a snapshot deletes like any others.
And a snapshot with omissions could get past the guard by deleting records with explicit lines, which our check had not counted.

The review also wrote requests by hand. A tag with a changed digit, another handle or another key was not accepted. But a delete that carried its record's valid tag was taken for
an omission, and so was dropped. Our client never sends such a line, and the server now refuses it.

## Why it was withdrawn

`e80d6dd2` is the last commit that has the option, and its `docs/only-new.md` describes the protocol. We removed it for four reasons.

- **It saved no CPU in total** on small or noisy pages. In one round at `b25c046`, a tick cost the server 0.55 core-seconds where 0.1 took 0.85, but cost the client 2.4, with the
  start of its JVM. A recrawl cost 8.9 and 15.8, against 18.6. A page with a new token at each fetch cannot be omitted at all.
- **Uploads waited longer.** The median wait in that round went from 0.31 s to 2.0 s for a tick, and from 4.8 s to 18.2 s for a recrawl. On a cluster, an independent
  review found that uploads waited about ten times as long.
- **It let the write token read the kept input.** A staged file's receipt showed 122 of the 128 bits of a line's fingerprint. A tag was the encryption of a fingerprint
  XOR a hash that the client chose, so one genuine tag could stand for any fingerprint. A refusal then said which claims were true. An independent review
  found a three-digit field with one such request, which left no trace in the log.
- **It was about 2,200 lines, and every other feature had to think of it.** It had bugs with deletes, rollbacks, quarantine and the snapshot guard. And
  `submit URL --only-new crawl/*` took the first folder for its cache, left out its records, and succeeded.

The mistake was in the plan, which set targets for the server's cost alone. A crawler usually knows that a page is unchanged without hashing it
again, so [the guide](#when-a-producer-may-leave-records-out) now says when it may leave the page out. That is the first option in the table above, with its conditions stated.

Two things remain for stores that such uploads wrote to. The log's `key_hashes` is ignored when it is read. And a batch's kind is taken from its content hash, since a snapshot
with omissions was logged as changes. Omitted lines counted towards that hash, so a repeat of the whole batch is still a duplicate (`WithdrawnOptionTest`).
A rollback still drops the fingerprints of a borrowed input, because the snapshot guard reads them too.

**Receipts are now encrypted.** The hole had a sibling that needed no tags: readers are shown the fingerprints of failed and quarantined records, and a receipt gave the
fingerprint of any guess. To hide those fingerprints instead would have kept receipts valid across an upgrade, but `quarantine --fingerprint` needs them, and the next place to
show one would open the hole again. A receipt is padded, since its length would tell how many digits its hashes have. What a writer can still find out follows from
duplicate detection and the snapshot guard, and is in [the security guide](../docs/operations/security.md).

## When a producer may leave records out

Sending an unchanged record is always safe, and its body is usually not written again. Leaving it out saves the upload and the parsing, but the store cannot check that you were right. Leave a record out only if:

- the batch is not a snapshot, and the input is not ordered;
- your last line for the key had the same values, and you saw it accepted. An HTTP 304 counts only if the fetch that it refers to was accepted;
- nobody else has written or deleted the key since, and no snapshot has left it out. So give each key one writer, with one batch under way at a time;
- the store has not been rolled back or restored since, and the input has not gained a field.

When in doubt, send every record once more.
