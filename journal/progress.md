# Showing a run's progress

On 1,000 machines a `verify` was stopped after nine minutes, and it had shown nothing in that time. A run showed only its stage's name.
Finding the machines at fault meant reading a log in which one cancelled stage was 667 warnings.
The options below were weighed by reasoning. Only the chosen ones were built.

## How the figures travel

| option | why not, or why |
| --- | --- |
| Spark's web pages or status tracker | They need Spark's record of every task, which we turn off for its cost. They know nothing of our exclusions, or of the thread runner. |
| An event for each task | 2,000 tasks a stage would be 2,000 writes to ZooKeeper. |
| Each request asks the leader | A request to the leader goes through ZooKeeper too, so the cost would grow with the number of open consoles. |
| **Sample once a second, and announce what has changed** | Chosen. It uses the announcement that every server already caches. |

The lists of machines are cut to 5 and 20, and the metrics name no machine. With 994 hosts, 2,000 attempts and 100 exclusions made up in memory,
ranking the machines took 0.7 ms (the median of 100 samples; 24 ms for the first), and their lists were 2.5 kB of JSON.
On a local cluster, a full run of 12 s made 24 ZooKeeper transactions in all, including those of the request and its answer.

An independent review found that the cached announcement outlived its truth: with ZooKeeper down, every server went on showing a `verify` that had ended.
A server that is not connected now shows no work under way.

## Which machine is slow

The mean time of a machine's finished tasks would never name a frozen machine, which finishes none. So running, failed and killed attempts count too.
The median of the finished tasks is too low early in a stage, when only the quickest have finished, and the median of all attempts is too low when a new wave
has just begun. We take the finished ones together with those that have already run for longer than their median. `StragglersTest` has both cases.

Times alone cannot tell a slow machine from a large task, so the report says how many of the machine's attempts were slow.

## On a local cluster

Four workers and all other daemons shared three cores, with 150,000 pages.

| fault | what was shown |
| --- | --- |
| One executor stopped for 0.8 s of every second during the build | It was named in the first stage, and ended first: 5 of 6 attempts, 44 s of delay. A healthy worker came second, with 1 of 7 and 1.8 s. |
| One worker frozen while a full run and a `verify` were both under way | Both listed it as excluded for its silence, at a server that did not lead. It was not listed as slow, because it was given up within about a median task's time. The `verify` named two healthy workers, each for one attempt. |
| A run cancelled with four tasks running | The leader logged one line for the stage and one for the run. The executors logged nothing. |

So healthy machines do appear in the list when they are short of processor time, with one slow attempt each. None of this has run on more than four workers yet.
