# From 5 workers to 64

[The figures](../docs/scale.md) are on their own page. These are the changes that they led to. None was compared side by side with
what it replaced: each is one cluster before and another after.

## One run for a burst

Under `--every now` the first upload of a tick started a run of its own, and the other 24 waited for it: 1.0 to 1.7 s for nothing, and
two runs' fixed cost. The options were a fixed delay, which a local one-page change would pay in full; asking every server for its
uploads in flight, which one slow client would hold up for ever; or waiting for a pause in arrivals. We wait for a pause of an eighth of the
last run's time, and for two runs' time at most. Of 19 ticks on 16 workers, 17 then made one run, and so did all but the first of 8 calm
ticks of 1,216 uploads on 64.

## Fetching changed pages: a wrong guess

Fetching 330 pages took each worker 0.6 s, one HDFS read each. We guessed that the number of reads was the cost, and made a pass read
256 KB at a time: about 9 reads a file in place of 70. It then took 0.5 s. So the cost is mostly bytes, through a network that uses the
worker's own core, and we now move more of them. The same change took the scan from 0.3 or 0.4 s to 0.2. Fetching is still a tick's longest
stage. Next to try: smaller blocks for a batch's bodies with reads in parallel, or fetching on the machine that holds a replica.

## Slow machines

We had worried about hot keys, and found slow machines. In the build on 64 workers, the rest sat idle while two finished their maps: 211 s
against a median of 140. In the next stage it was 273 s against 127. One of those two had also been the slowest by far at generating its
pages, which involves no key at all. Speculation never fired, as no task took three times the median.
[Finer lanes](spark-slow-workers.md) came from this.

## A new leader is cold

A new leader starts a new Spark application, and so 64 new JVMs. It took 13 s to connect and 31 s for its first run, with the caches on
disk intact; its executors spent some 1,100 core-seconds, against 73 for a warm tick. A class-data archive for executors, or a standby
application that is kept warm, is the next idea.
