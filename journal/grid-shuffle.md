# A build's shuffle over a grid

## The problem

[On 994 workers](thousand.md#the-build) each task fetched from every sender: 4 million pieces of 100 KB in one stage, over 983,000 pairs of workers. Four smaller shuffles took two hops, each with a further stage of 2,000 tasks.
That trial's meters, with a loopback test, give rough prices on such machines: 8 core-ms for an authenticated connection, 4 for a piece, and 25 core-seconds for each time that a GB crosses the network.

## The options

These are estimates from those prices, for the 400 GB between the maps and the sums, on 1,000 workers and 2,000 shards. Only the last was built.

| design | times that a byte travels | requests | further stages | core-seconds |
| --- | --- | --- | --- | --- |
| one hop and a replica, as before | 2 | 4 million | 0 | 44,000 |
| two hops for larger pieces too, each with a replica | 4 | 180,000 | 1 | 42,000 |
| the same, with no replica of the first hop | 3 | 180,000 | 1 | 32,000 |
| two hops with no replica at all | 2 | 180,000 | 1 | 22,000, but [a run with frequent deaths never ends](damaged-network.md) |
| **the replica is the first hop** | 2 | 600,000 | 0 | **23,000** |

We had meant only to raise the limit for two hops from 64 to 512 KiB, which is the second line. It trades requests for bytes at about par.

## What we built

The executors form √n rows, and the shards √n groups. A task sends the *stripe* of its output for each group to one executor in that group's row, and keeps the whole. A reader asks each keeper for pages of all that it has for the reader's partition.
So there are still two copies of each block, and whatever no page brings is fetched singly as before: from its keeper, its maker or a relay. It took about 550 lines, nearly all in the plug-in. Stock Spark is unchanged.

- **Stripes are pushed,** though whole replicas are pulled. A pull takes five round trips, and small stages have as many stripes as large ones.
- **A page names no maps.** Spark's fetch has no body, so a list would cost another round trip. The reader drops the blocks of attempts that do not count.
- **A keeper holds its index in memory.** Spark's index file would take 288 KB for each stripe.
- **A reader waits at least 4 s for a page,** and not 1. If a busy cluster gave up its pages, it would connect every pair again just when it can least afford to.

The first test with a killed worker found that a row with no other host left a stripe without a keeper. Such a stripe now goes to a relay.

## The price

Two deaths in one run now lose some output with a chance of about 2/√n, where it was 2/n. Spark then runs those tasks again. Small outputs early in a run, which had no replica, now get one, in place of their second hop.

## Under faults

An independent review added tests with a frozen executor, two deaths and missing links, and the campaign `grid`. In four minutes on three workers, every promise held through 18 faults.
A low `gridAbove` is not enough to test the grid, since only a large run takes it. So the campaign also has a single preferred worker, which runs leave above 1 KiB.
