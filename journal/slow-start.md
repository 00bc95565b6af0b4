# A crowd at a cold server

A server that had just started, and was then sent a thousand requests at once, answered nothing for over a minute, not even `/healthz`.
That is what a restarted server meets when a tick's uploads fail over to it. **Now the first requests of each route start a few at a time.**

## How we knew

`OnlyNewCrowdIT` failed with "no sign of life for 30000 ms" on an idle machine of 32 cores. It had passed on busy machines, and passes on two cores.
In a new JVM on 32 cores it failed at the first try, after 88 s. A thread dump showed 1,061 request threads, all `RUNNABLE`, at a handful of lines
in Jetty and Javalin where a class or a lambda is first used. The process used less than two cores.

HotSpot loads classes under global locks. And a lambda is not linked once while the others wait: each thread that reaches it generates a class, and one of them wins.
Our first guesses, a lack of file descriptors and a dead selector thread in the JDK's HTTP client, were both wrong.

## What we tried

Each figure is the whole test in a new JVM, on 32 cores that other work kept busy.

| change | seconds |
| --- | --- |
| none | 88, failed |
| a slow start for each route, and one request in memory at start-up | 45, 34 |
| also a request over the real socket, and a slow start in the client, whose thousand threads crowded into the JDK's HTTP code in the same way | 24, 8, 9 |
| **also, requests that have waited for 3 s start 10 ms apart, not all at once** | 14, 8, 23, 10, 11, 10, 16, 16 |

`SlowStart` lets 16 calls start, and two more for each that ends, until 128 have ended. From then on it costs one volatile read.
The price is that the seventeenth of a new server's first long uploads, or long polls, starts 3 s late, and the thousandth 13 s late.
A request that waits holds a place at its gate, so that a flood of one kind is refused and cannot take the threads of another.
An independent review added that after the figures above were taken.

We did not try a class-data archive, which would spare the parsing of classes but not the locks, or warming each route with made-up requests, which would write to the store.
