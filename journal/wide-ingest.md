# Taking a crawl in on many workers

## The question for a cluster

On one machine all daemons share the cores and the loopback. Only separate machines can show whether a one-core worker, whose ingest process shares that core with an executor and the network,
takes in and publishes 11 GB in six minutes, and whether it does so as fast when each chunk waits for a dozen busy owners among 30 as among 8.
