# What an idle server costs

An idle server cost several times as much as a day's ticks. We read each thread's CPU time and number of wake-ups from `/proc/PID/task/*/schedstat`,
for old and new servers side by side on a busy virtual machine. There a wake-up costs 50 µs even if it does nothing, so one a second is 4 core-seconds a day.

These two servers had each made 96 runs, and were then measured for 120 s.

| core-seconds a day | wake-ups a second | `e80d6dd2` | now | what changed |
| --- | --- | --- | --- | --- |
| the JVM samples its counters | 20 | 85 | 0.8 | `-XX:-UsePerfData` |
| the look for a deployment | 1 | 41 | 1.7 | the storage tells of one |
| the JVM looks for unused monitors and due safepoints | 5 | 22 | 0.8 | every 10 s, as in a cluster's daemons |
| the leader looks at the clock | 1 | 14 | 0.6 | it sleeps until the next period, for 30 s at most |
| Jetty's `LowResourceMonitor` | 1 | 12 | 0 | removed: Javalin adds it, and we give it nothing to check |
| the compiler | 0.6 | 12 | 1.5 | no polling code is left to compile |
| Jetty's pool of threads | 0.2 | 1.6 | 1.7 | |
| **all** | **29** | **187** | **7** | |

Servers that were 30 s old, measured for 90 s, cost 414 and 18. **With `--every now` they cost 1,958 and 20,** because the old leader looked for another process's batches every 20 ms.
We had also suspected the watchdog and Micrometer, but neither wakes in an idle server.

## Being told instead of polling

The leader must start on a deployment within a second, and `deploy` and `submit` may write to the store without knowing of any server.

| option | why, or why not |
| --- | --- |
| only the JVM's options | tried: 240 to 253 against 366, on new servers |
| poll less often | breaks that promise |
| make each poll cheaper | not built. The leader's look at the clock reads no file, and still costs 14 |
| **watch the two logs' folders with inotify** | no wake-up until something happens, and no delay then |

In one trial each, the leader began a build within 0.4 s of another process's `deploy`, and began a run about when its `submit` returned.

A log moves to a new folder every 32 entries. `LocalWatch` watches that folder before it calls its listener, so no entry falls between the two.
inotify does not hear of what other machines write, and the JDK's watcher for macOS itself polls, slowly. So we trust a watch only on Linux, on a listed local file system.
Elsewhere, or if the user has no inotify instances left, the leader polls as before. It also polls while a batch, an upload, a retry or a build is waiting, and in any case looks every 30 s.

There are two prices. If the clock is set forward past the end of a period, that run starts up to 30 s late instead of 1 s.
And `jps` and `jstat` no longer see a server, though `jcmd PID` works. `-XX:PerfDataSamplingInterval=10000` saved as much and keeps them, but a cluster's daemons already do without the counters.

## A cluster's servers have hardly changed

They had the JVM's options already, and HDFS is still polled. These clusters had one worker, and the new one had been up for three minutes longer, which explains its compiler.

| core-seconds a day, over 60 s | leader, `e80d6dd2` | leader, now | follower, `e80d6dd2` | follower, now |
| --- | --- | --- | --- | --- |
| Spark's driver, and our supervision of executors | 940 | 872 | | |
| polling HDFS for deployments and for versions | 379 | 306 | 95 | 90 |
| ZooKeeper's pings, and the watch on the leader | 50 | 44 | 76 | 63 |
| the leader's clock, and Jetty's monitor | 53 | 3 | 21 | 0 |
| the compiler, G1 and the rest | 295 | 189 | 90 | 62 |
| **all** | **1,717** | **1,414** | **282** | **215** |

Only the fourth row is a saving, and the other differences are noise. We left the rest alone: the pings and the supervision are how a dead leader or a frozen executor is found,
and the poll for deployments keeps the promise of one second.
