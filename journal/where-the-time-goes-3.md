# Where the time goes on 500 machines, after the work on speed

**The question.** [The first table](where-the-time-goes.md) found every load at 5 to 16 times its limit. What do the same loads take on as many machines now, and what do the machines wait for? And do the answers stay right when a worker, the leader and a zone are lost during the heaviest tick?
[Forty workers](where-the-time-goes-2.md) showed neither the grid, nor a queue at the NameNode, nor uneven shards, so only the full size can tell. A rehearsal on 60 workers comes first, as the smallest cluster that has a grid.
