# What idle workers cost

A tick may cost 500 core-seconds on 994 workers, counting every daemon for about 20 s. It has tasks on 125 of them. An idle worker machine took 8.6 thousandths of a core, which makes 170 core-seconds a tick.

We ran two clusters of six workers and one home side by side on one machine, each under `node`, and read every thread's CPU time from the kernel over 60 s, starting 40 s after a run.

| thousandths of a core | before (`dd1fe54`) | now | what is left |
| --- | --- | --- | --- |
| an executor that rests | 5.3 | 1.1 | the compiler, and threads of Spark and Netty that wake every second |
| a home's or an understudy's executor | 5.3 | 5.6 | the pulse, and compiling its code |
| DataNode | 2.2 | 2.0 | heartbeats to two NameNodes, 1.0; Hadoop's pause monitor, 0.5 |
| Spark worker | 0.6 | 0.4 | |
| launcher | 0.5 | 0.03 | |
| **a machine that rests** | **8.6** | **3.5** | |

With 744 of 994 machines at rest, that is about 92 core-seconds a tick instead of 171. The driver answers 300 pulses a second instead of 994, and 33 of Spark's heartbeats instead of 99.
These are arithmetic, and not measured at that size. We had aimed at a third of the old cost, and missed that.

## Executors rest

Most of an idle executor's time was its pulse: a call to the driver every second, Java serialization both ways, and a look at the disk. A slower pulse for all would delay the discovery of a frozen home, so the driver
decides for each executor. One that is neither a home, a stand-in, an understudy nor an heir, and has had no task for 15 s, is told that its next pulse may come 14 s late.

The rest ends on both sides without a message. The driver counts the executor's silence from the moment that it launches a task there, and the executor sends a pulse as soon as a task starts. So a frozen executor holds up a task no
longer than one that froze at that moment. No rest begins during a large run, when any executor may hold a replica. The price is that an idle executor which freezes is replaced after up to 25 s instead of 10.
In one trial we froze a resting executor as a full run began. It was given up 6.9 s later, no other executor was, and `verify` agreed with the result.

The driver gives nobody up quickly if most executors are silent, since the fault is then probably its own. That rule must leave out those that rest. Otherwise a driver that was briefly cut off would see three quarters of the cluster in order, and replace every home.

Spark's own heartbeat went from 10 s to 30 s. We rely on the pulse, and Spark's timeout is 120 s.

## The JVMs and the launcher

Every idle JVM woke four times a second to look for unused monitors, which cost 0.2 thousandths of a core in each of a machine's four. It now does so every 10 s.
The launcher looked at each daemon every second, although only ZooKeeper can be stuck in the way that it looks for. It now waits for the others to end.

## Left alone

The DataNode is now most of the cost. Its heartbeat of 2 s lets HDFS avoid a silent DataNode after 6 s, which the wait for a lost worker depends on. Its pause monitor has no setting.
