# Writing past a lost zone

**Problem.** A zone that fell silent held up a version for 5 s on a quiet local cluster, for 20 s on a busy one, and for 116 s on 250 real workers.
Each pipeline crosses all three zones, so no file can be written until the NameNode leaves the lost zone out. We expected that after 3 s, its interval for stale DataNodes.

## Three causes

| cause | how we knew |
| --- | --- |
| Hadoop avoids stale DataNodes only once a monitor has counted one, and that thread sleeps 5 s at a time | A log of every call to the NameNode showed frozen DataNodes in pipelines for 6 s. We first blamed our settings, and then found the condition in the bytecode |
| A write spent its eight attempts in 5 s, and then waited for Hadoop's timeouts of 12 s and more | The same log |
| With a zone all stale, Hadoop draws every DataNode for every block, and each draw passes over all that were drawn before | The real NameNode used its four cores for a minute. Among 255 DataNodes in memory, a block took 232 draws and 40 ms |

## Options

| option | verdict |
| --- | --- |
| clients exclude the zone | They do not know its DataNodes, and Hadoop forgets exclusions once it falls back on two zones |
| favoured nodes | Hadoop's policy allows one replica in each zone, also for those |
| clients ask for six replicas and drop a zone | It would not wait for the NameNode at all, but changes pipelines behind Hadoop's back. Not built |
| a heartbeat every second | It saves one second of three, and every idle worker pays |
| a subclass that only makes Hadoop's policy avoid stale DataNodes at once | Our first fix. The busy cluster went from 20 s to 3.2, but the search stayed, and only the real cluster showed it |
| **`ZonePlacement` lists the DataNodes that are heard, and picks from the emptiest zone** | Chosen. A block takes 0.03 ms, and exclusions hold. Hadoop still judges each DataNode, and takes over if too few suit |

A write's last attempt now waits 4.5 s, which helps on an HDFS that lacks our policy. We did not time that alone.

**Left.** A minute later HDFS copies a third of all blocks. On the real cluster the runs of that time took 29 and 17 s. To copy more slowly would leave input with two replicas for longer, so we have not changed it.

## A NameNode that hears no DataNode

A control machine that is cut off from all workers, but not from its peers, kept the active NameNode for as long as the cut lasted, since the failover controller checks no DataNode.
The launcher now restarts an active NameNode that has heard none for 10 s, if the other hears some.
