# Sinks that wait

## On workers

A frozen target held the workers' cores, and the one turn for background work, for minutes. A writer now has a thread of its own, and its task watches that thread's processor time. An idle one is left behind, and the leader does the task again under the usual timeouts. So a slow target fails no step.

A run of one record beside a frozen database took 223 s before, and 3 s now. The other options were reasoned about, and not built.

| option | why not |
| --- | --- |
| Shorter socket timeouts | They fail a slow target for good, and a user's own sink may have none. |
| No retries | The first attempt alone takes two minutes. |
| The lease of costly maps, against speculation | A copy waits for that lease on a core. |
| Give up the turn, but not the cores | The next stage takes the cores that are kept for runs. |

## For a rival

Each try ends a rival's step, so one server must stay away for as long as a load takes. Pauses that grew eightfold did that, but reached 68 minutes. A fixed limit would let two servers end each other's longer loads for ever.
Now a server that has lost a race writes a heartbeat while it tries again, and one that has lost twice waits for 15 s of silence. A sink without a rival writes none.
