# Resident workers on 1,000 machines

**The question.** Do the grid, the leader and the NameNode hold at a width of 1,000, with 1% of the tasks failing? [On 250 workers](resident-on-250.md) nearly all were in pairs. Here half are spares, the leader has 512 shards to order, and a build has a million pairs of machines.
A rehearsal on 19 machines comes first, so that the scripts need no help.
