# Folding the scripts of bugs into the tests

**The problem.** `qa/defects` had 328 scripts, too slow for `.ci/long` to be run often. Most repeated a JUnit test through a dozen starts of the command. After the features that were replaced had taken theirs along, 168 were left.

**The choice.** A script went if a JUnit test asserts the same outcome, or its feature is gone. Of the 168, 55 stay: those of open bugs, those that need real processes, heaps, users or mounts, and a few that no test covers.
A page in [`bugs`](bugs/README.md) that names a script without a link may mean one that is now only in the history.
`common.py` now makes the namespaces, which 20 scripts did for themselves. No script needs an old build.

**What a last run of them found.** No loss and no wrong answer.

- Two scripts on HDFS met a cycle of class initializers, which a review fixed meanwhile. Both pass with that fix.
- One relied on completing a result under `tryFlatMap` after emitting it, which [no longer counts](shared-rows.md).
- One counted versions in 35 s, and its control made too few on an overloaded machine. It passed a second run, and its JUnit test does not count time.
- One showed [a race that is still open](bugs/a-record-that-fills-the-heap-in-the-jdk-freezes-the-server.md). The first runs made it look like a regression, until the last release failed too.

## One harness

Later trials brought the folder to 134 scripts and 19 libraries, each named after its trial, with nine copies of "wait until". They now lie in twelve folders by subject, and eleven of those libraries are gone. That removed 2,200 lines.
Each script keeps its own heap, sizes and verdict. We did not merge the three ways to start a cluster, since their JVM options are part of what their scripts test.
