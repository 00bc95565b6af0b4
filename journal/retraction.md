# Taking back what a record mapped to

When a record changes, the rows that it made must be taken back. They can be saved, or made again from the old record,
which is kept anyway. Parsing is most of `webindex`'s map, so saving looked as if it should win on every load but the
build.

## Both, measured

Saved output is commit 8205d78: one zstd-compressed row for each record, replayed with weight -1. (It was measured just
before joins learned to spread hot keys, whose counts it does not replay.) Both ran side by side on 8 cores each of an
otherwise idle machine, on 200,000 pages, forced incremental, checked by `verify`. Core-seconds from upload to reader;
median and range of three seeds.

| | map again | saved output |
| --- | --- | --- |
| build, cold JVM | 107 (104 to 140) | 111 (106 to 136) |
| tick, mean of 24 | 0.33 (0.33 to 0.34) | 0.34 (0.33 to 0.37) |
| day, mean of 3 | 3.04 (2.73 to 3.31) | 3.46 (3.26 to 3.83) |
| storm of 25% | 21.6 (20.0 to 25.1) | 22.8 (21.9 to 24.0) |
| disk after the build | 975 MB | 1,253 MB |
| written in that storm | 287 MB | 380 MB |

The guess was wrong: saved output was faster nowhere, and took 29% more disk. We did not profile why. It does save a
parse, but it must read and unpack the old rows, write them again as a retraction, write the new ones, and merge both
later; and the old record is still read, to be taken out of the kept input. It also holds a record's whole output in
memory, and cannot notice a map that is not deterministic. **Mapping again stays.** For a map far dearer than parsing,
such as a model's inference, the answer would be the other one.

## Not mapping the old record at all

A hash of each record's output was already saved, to catch non-determinism. Now the new record is mapped first, and
its rows are held back, up to 256 KB. If they have the saved hash they are dropped, and the old record is never mapped.

On the `cosmetic` load (every page changed, 2% visibly) an incremental run had cost 0.93 of a full one (64.3 against
68.8 core-seconds on 200,000 pages, one run). It now costs 0.61 (31.6 against 51.6 on 150,000, medians of three).

That makes the hash decide an answer, where before it only raised an alarm, and the old one was not fit for it. It was
unkeyed, so a hostile page could have aimed at it, and it multiplied by the channel's number, so one row in one channel
equalled three of the same in another. Rows are now hashed by Polymur under the store's secret, mixed with their
channel, and summed to 64 bits. That is no cryptographic proof; it rests on the secret and the hashes never being shown.
