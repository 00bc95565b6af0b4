# Early cutoff, and a fourth pass over the refreshes

## The problem

Refreshes cost 0.85 to 1.1 of what they did in `e6e3e644`, and a web recrawl 0.66. The targets are 0.6 to 0.8. [Three passes](tick-overheads.md) had found no large part in a small tick.

We ran servers side by side on a machine with two or three times as much work as cores. They took each batch in turn, under async-profiler with the kernel's frames, and had equal digests.
The crawls had 400,000 small pages or 8,000 web pages, and ticks 49 to 96 were counted. Totals differ by 3 to 7% between rounds, so a change's own gain is taken from the samples under its methods.

| % of the cost before this pass | small tick | small day | small recrawl | web tick | noisy tick | web recrawl |
| --- | --- | --- | --- | --- | --- | --- |
| unpacking gzip | 10 | 1 | 24 | 20 | 7 | 50 |
| the rest of the upload | 17 | 2 | 24 | 25 | 19 | 22 |
| maps, and records' bodies | 9 | 33 | 15 | 4 | 43 | 8 |
| the other operators | 30 | 45 | 25 | 7 | 11 | 5 |
| compaction | 6 | 11 | 5 | 1 | 1 | 2 |
| scheduling, commit and clean-up | 8 | 1 | 1 | 12 | 8 | 3 |
| the JIT compiler | 13 | 3 | 3 | 23 | 5 | 6 |

## Early cutoff

A noisy page's maps took 24% of its tick: 11 to read the HTML, 5 to find terms and links, and 8 to encode and hash rows that then proved unchanged.

| option | |
| --- | --- |
| The job says which bytes it ignores | Would save all 24, but the engine cannot check the claim, and a wrong one gives wrong tables |
| A table in memory from a result to its rows' hash | Needs no new field, but every restart loses it for a day |
| Hash the result with its codec | A codec saves unpaired surrogates, NaNs and some sets alike, and a later map could tell those apart |
| **Save a hash of an exact image of the first map's result** | Rests only on maps being functions, as retractions do |

The plan does not know whether a map makes one result or many. So a first result that matches is dropped, and if a second one follows, the record is mapped again.
A retraction does not check this hash, since a result may hold something, such as a counter, that no row depends on. `webindex` now reads the HTML in a map of its own.

## What each change gains

| change | gain | |
| --- | --- | --- |
| [libdeflate for long blocks](gzip.md#libdeflate-one-block-at-a-time) | 1.6% of a small tick, 4.4% of a small recrawl, 2.7% of a web tick, 1.2% of a noisy one | removed; `204e1a051` |
| Early cutoff, 260 lines | saves 11% of a noisy tick, and its image and hash cost 1.7% | kept |
| Check a difference without rebuilding the body, pass a cursor's buffers on, and leave room after a long value | 0.8% of a noisy tick | kept |
| No check of the heap in loops that only read strings | 0.5% of a noisy tick, 0.4% of a day | kept |
| Parse the deployment and find the thread clock once | they were 0.9% of a web tick | kept |
| Size the stages after the maps by the records whose rows changed | creating and syncing a run's files was 3% of a noisy tick; the gain was not measured alone | kept |
| A Bloom filter before each table of fingerprints | those lookups were 5% of a small recrawl; the gain was not measured alone | kept |
| Prefetch those tables for 16 lines at once | none: 5.1% of a small recrawl, against 5.2%. The long searches of a miss are the cost | removed; `3e703b7a1` |
| A table in each cached block, to skip 128 bytes of rows at once | 0.6% of a small tick or a day, for 100 lines | removed; `127638316` |
| Compile with the quick compiler sooner, and with the optimizing one four to eight times later | ticks 49 to 96 cost 0.93 on web pages and 0.97 on small ones. But noisy ticks cost 1.07, and cold builds 0.94, 1.06 and 1.07 | not committed |
| A fan-in of 12, with blocks cached from their first read | none | not committed |

**Recent changes merged in memory cannot pay.** To find their limit, we compacted with a fan-in of 2 and cached blocks from their first read. Lookups then fell only from 13.6% of a small tick to 12.0%.
So even a free merge would save under 2%, and this one made the tick cost 1.07. Lookups pay for the large segments, in which nearly every key needs a block of its own.

## What is left

The guard is 1.2% of a small tick, mostly walks of the stack for the store's less usual file calls. A run's scheduling and commit cost a quarter more than in `e6e3e644`, which is another 1.1%.
On small pages markers save nothing: recognizing and looking up a line costs what parsing and writing it did.

A noisy tick still unpacks each page's base (5%), and writes, syncs, reads and deletes its body (about 8%). Only a process that both receives and maps a page could spare the second.
On saved pages early cutoff took the maps from 25% of a noisy tick to 17%, but in that round the JIT compiler took as much more, and the total did not move.

**The targets are missed,** and the web recrawl lies on its own: see [the benchmarks](earlier-benchmarks.md#results). On the quiet machine a small tick cost 1.06 to 1.10, where the busy one had given 1.02. We did not trace that difference.
