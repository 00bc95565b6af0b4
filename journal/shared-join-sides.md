# One saved copy of a join's side

**Built in `5ada55aaa`, and removed in `b87dae5bd`.** It gave wrong rows after some deployments, and saved too little to pay for the fix.

## The problem

Each join saves both its sides. In the benchmark's six queries of TPC-H, joins save a third of the build's bytes, and queries 9 and 18 each save all of `orders` by its key.

## The options

| option | why, or why not |
| --- | --- |
| A step of its own that saves the side, like an arrangement in Differential Dataflow | It is one more shuffle of every row, and a hot key's rows would all go to one task |
| Any side that two joins key alike, saved by the first | A join moves a hot key's rows to its buckets, and senders route around the owner. Each join decides that alone, so neither can rely on the other's copy |
| Read the kept input in place of a side | No copy at all, but records lie in blocks of 16 KiB under zstd. In a refresh, their lookups took 2.6 times as long as those of the fingerprints |
| Share only a side that has one row for each key | Built. Such a side cannot overload a shard, so its rows stay with their owner, and a hot key's buckets get a copy |

The rule covered an input's records, grouped by fields that include their own key. `FieldTracer` proved that of each key function. The first join saved the rows, and the others gave them their own side's tag as they read.
A random test passed 150 seeds, with every kind of join and with thresholds that make keys hot.

## Why it went

- **We had assumed that a backfill rebuilds every join.** A review showed that it keeps or replays them. A replayed reader lacks the side, and a new reader beside a kept saver counts each row twice. The test deployed nothing.
- **The simple fix costs more than sharing saves.** If such joins cannot be replayed, every deployment maps their inputs again.
- **The gain is small.** By the sizes in a build's report it is 41 MB: an eighth of the joins' state, and 4% of the store. This job filters or projects most sides first, and a side that differs cannot be shared.
- **The layout of saved state would rest on `FieldTracer`.** Elsewhere a function that it cannot follow only takes a slower path. Here, two processes that disagreed would read different sets.

A next try should make the shared side a step of its own in the backfill's plan, which its joins depend on, and record the choice in the state.
