# Markers for unchanged bodies

**Problem.** 98% of a recrawl is unchanged, yet each body was parsed, written, synced and replicated before a run found that out. On HDFS the DataNodes wrote 3.2 bytes for each compressed byte sent.
[Leaving lines out](only-new.md) had failed, because every feature had to know what an omission meant. A [marker](../docs/internals/store.md#markers) keeps the line, so only the readers of bodies changed.

## Decisions

| question | chosen | rejected |
| --- | --- | --- |
| Where fingerprints are looked up | A hash table for each immutable segment, which cannot go stale. A segment is read once the bytes asked about have paid for it | One table that follows the store: a prototype of that published wrong tables after a snapshot. Seeks in the segments: about 10 µs a line, more than writing a small page |
| How the basis survives clean-up | A fence in the batch log, half way to the head, so that about 24 clean-ups share a commit | A pin for each upload: 1,200 writers on one register |
| How a long upload survives the fence | A lease that grows with the batch's age, from 10 s to an hour, and then a move to the newest version | The fence alone: under `--every now` a long recrawl would be refused for ever. A fixed hour, which we had at first: after one upload was cut off, no version expired for the rest of a fault campaign |
| Whether an archive is kept as it came | Only if half of its first chunk is new | Always: that is most of the bytes, and the run unpacks it all again |
| How a line is recognized | By a secret hash of its long string's raw bytes and of its parsed other fields, which maps to a fingerprint. That is only a question for the lookup | A hash of the whole line: the fetch time differs |
| Who answers | The process itself while all fingerprints fit, and otherwise their owners | Always the owners: see below |

`markers.pml` has 8.7 million states, and breaks without any of its seven safeguards. A staged file's receipt is padded, since its length would have told a writer that a guess was right. Timing still can.

## What a review found

- **Receipts no longer held for a day.** A file that waited 10 s could lose its basis, though its sender may have deleted it. The refusal was a 503, so our client repeated the same receipts for two minutes and gave up.
  A day's lease would let one abandoned file stop all expiry. So a staged file now has markers only if its sender offers to resend it. The refusal is a 400, and the client's second try asks for no markers, which ends the matter.
  Other senders of staged files lose the saving until they add the header.
- **Moving markers could go on for ever** under `--every now --keep 1`, if it took longer than a version lasted. It now takes a lease.
- **A lease ran out during an upload** whose later lines were all new, or that was one long archive. Each chunk now renews it.
- **A wrong answer:** recognition took two inputs with the same fields and schema number for alike. But a body is stored in the oldest version that holds it, so `x: 5` of one passed for `y: 5` of the other. The hash now has the input's name.

A marker whose basis is damaged is mended by sending its record again, and the error now says so. A damaged *current* body is not, with or without markers, since its line is unchanged. It takes a delete and a full run first.
To mend it in one step, uploads and runs would both need a list of the damaged keys. A flag for the whole store would let one bad bit turn off all markers.

## What each change gains

Shares of the core-seconds of `e6e3e644`. Four servers took turns batch by batch, with gzip uploads and equal digests. This is one round, on a machine with two to five times as much work as cores, so differences under a tenth mean little.

| load | the rest of this release | with markers | and recognition | target |
| --- | --- | --- | --- | --- |
| recrawl of 8,000 generated web pages | 0.93 | 0.76 | 0.65 | 0.6 |
| 48 ticks of those | 1.06 | 0.89 | 0.83 | 0.7 |
| 48 noisy ticks | 0.99 | 1.03 | 1.03 | 0.8 |
| recrawl of 5,000 copies of 119 saved pages | 0.97 | 0.86 | 0.68 | 0.6 |
| 48 ticks of those | 1.02 | 0.91 | 0.87 | 0.7 |
| 24 noisy ticks | 1.09 | 1.06 | 1.10 | 0.8 |
| recrawl of 200,000 small pages | 0.98 | 0.90 | 0.93 | 0.7 |

**All four targets are missed.** Unpacking gzip is two fifths of what is left of a web recrawl, and the runs are most of the other loads.
Recognition needs a process that has seen the line, so it gains little on a cluster unless a crawler keeps to one ingest process.

A local cluster of 4 workers took recrawls of 3,000 copies of 119 saved pages (`qa/benchmarks/run recrawl --html`). These are the last three of five. The first column also has the gains of packs and ingest processes.

| | core-seconds a GB | of those, ingest processes | DataNodes' bytes for each byte sent |
| --- | --- | --- | --- |
| `e6e3e644` | 43, 44, 45 | | 3.17, 3.17, 3.16 |
| each process's own cache | 35, 31, 32 | 8.8, 8.2, 7.8 | 0.16, 0.18, 0.13 |
| forced to ask the owners | 49, 38, 34 | 19.6, 14.9, 13.5 | 0.19, 0.19, 0.14 |

A call to an owner cost about 2 core-ms in those young processes. With 1,200 owners nearly every page needs a call of its own, which would then cost more CPU than its marker saves. [Owners are now always asked, by datagram](wide-ingest.md).

## What gained nothing

- **Noisy pages.** No copy is over 3% of a noisy tick: decoding the JSON takes 2.7%, writing and syncing all files 4.5%, and unpacking the base of a difference 4.8%. We found no saving there.
  A second profile had 1,727 samples of Java code in 153 noisy ticks of 83 web pages, on a busy machine. The job's map took 39%, gzip 17%, growing fresh buffers 5.7%, `Headroom.check` 2.5%, recognition that never hit 2.3%, and lookups 0.8%. Reusing buffers is the next thing to try.
- **gzip without bounds checks,** through `Unsafe`: up to a tenth of unpacking, which does not pay for the risk. A word loop for long matches alone was slower.
  Copying every match 32 bytes at a time stayed: in noisy comparisons on web pages and small ones it mostly saved 5 to 20%, and once lost 23%.
