# Resident workers on 500 machines

**The question.** Do the grid, the leader and the NameNode hold with 200 million pages, on many more machines than [250](resident-on-250.md), and with 1% of the tasks failing? We wanted 1,000 machines, and could get only 500.
Small runs have at most 512 shards, so 500 show the grid and the leader near their full width. They do not show a NameNode with 1,000 DataNodes, or a build on 1,000 executors.
A rehearsal on 19 machines comes first, so that the scripts need no help.
