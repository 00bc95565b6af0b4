# The tails of stages on the resident workers

## The problem

[On 500 machines](where-the-time-goes.md), the time from the 90% to the last task was 22 of the 46 s of the giant domain's deletion, and 37 of the 129 s of a tick of 48 times the size. Meanwhile 90 spare workers were idle.
The last task had mostly queued on its partner, because its owner was on probation. Of the last tasks of a warm tick's 80 stages, 15 had queued like that, 12 were retries and 10 had waited for their inbox.
Five short stages took 0.2 to 0.33 s each for tasks of 0.01 to 0.03 s, and the leader's messages were a third to a half of that.

None of the changes below has run on many machines yet.

## The rules

| before | now | why |
| --- | --- | --- |
| A shadow never counted, so a worker on probation doubled each stage for about a run | A shadow counts if it is first, once its pieces' second places have confirmed them | [The old objection](worker-pairs.md) was a worker behind a slow link that wins, and then holds the blocks. The confirmation meets that, and only shadows pay its round trip |
| A task that queued on the partner stayed there | It also starts on its owner once that is free, and after 2 s on any idle worker | An owner that was 20 ms late for one stage lost the whole next one. The leader counts each worker's attempts, so this needs no message |
| A hedge at twice the median and 0.2 s, on the partner | Among the last tenth, at 1.5 times the median and 0.05 s. After 2 s any idle worker will do | At most a tenth can be wasted. To be beaten within 0.2 s does not count toward probation |
| Without a median, all were hedged after 10 s | One at a time, on an idle worker | [A bug](bugs/every-task-of-a-long-stage-gets-a-second-attempt.md) |
| The leader ordered each retry | The worker makes the first itself, and tells the leader | A process's first failure took 54 ms of CPU time to serialize, and the second 2 ms. At 1%, a worker fails once in 12 ticks |
| Relays passed pieces on after the barrier | They do so when their column of √n tasks has ended | The second hop and its 400 orders overlap the stage's tail. The leader's check of where each piece lies became one loop |
| A third of all pieces had both places in one zone, so its loss started the run again | On the grid, a column's tasks are of one zone, and its relays of others | Large runs now stay on the pairs, and a new start would cost them minutes. To displace only the relays that clash would have sent two thirds more parcels |
| Each field of a message was boxed, tagged and looked up | Numbers are written as they are, and a class is named once | Encoding and decoding were a third of the leader's CPU time |
| Each worker got its whole list of files whenever one came or went | Only the one that came does | |

Idle workers help those that queue only if there are enough for all. After the loss of a zone there are not, and the stage would end no sooner.

## Measurements

`qa/benchmarks/residents/run` has three benchmarks. `tails` runs the real scheduler and exchange on 36 owners and 8 spares, whose tasks sleep. `ticks` runs the real engine and leader with hundreds of links, and verifies the store at the end.
`replay` orders the tasks of one such tick again, of 400 stand-ins that answer after 10 to 40 ms, and so shows the leader's share alone.

`64199be5e` and the same commit with only these changes took turns on a quiet machine of 32 cores, three times each. The figures are seconds, as the median and the range. In one run of the new code the cores waited 510 s for their host, and that run is each range's upper end.

| `tails` | before | now | mostly by |
| --- | --- | --- | --- |
| a stage of 5 s | 6.24 | 6.25 | |
| one owner is on probation | 9.03 (9.02 to 9.04) | 6.26 (6.25 to 6.39) | the shadow that counts |
| one is 2 times slower | 9.62 | 9.62 | |
| one is 4 times slower | 14.44 (14.43 to 14.45) | 12.01 (12.00 to 12.04) | the earlier hedge |
| seven stages of 0.02 s | 0.35 (0.33 to 0.39) | 0.32 (0.31 to 0.43) | |
| 1% of attempts fail | 0.36 (0.32 to 0.41) | 0.31 (0.30 to 0.49) | |
| one worker of each stage stalls for 0.15 s | 1.28 (1.28 to 1.30) | 1.05 (1.01 to 1.19) | the earlier hedge |
| one is killed | 0.41 (0.40 to 0.42) | 0.46 (0.42 to 0.66) | |
| one freezes | 1.00 (0.99 to 1.06) | 0.55 (0.54 to 0.59) | the earlier hedge and relays |
| a zone freezes | 3.05 (3.01 to 3.07) | 1.36 (1.31 to 1.71) | relays outside the zone: without them 2.95 to 3.03, on a busy machine |

The kill is a race with the next stage's orders, which costs 0.3 s or nothing, and each run had only five. With 30 kills in each of three runs on a busy machine, it took 0.30 to 0.33 s before and 0.30 to 0.31 now, against 0.24 to 0.27 and 0.22 without a fault.
These workers share one warm JVM, so the retry's own gain does not show.

| `replay`, on a busy machine, with two cores for the leader | a stage, ms, of which 40 are the tasks' | the leader's CPU time, ms |
| --- | --- | --- |
| before | 68, 74, 87 | 62, 74, 72 |
| with early relays | 60, 66, 82 | 64, 75, 77 |
| and the quicker encoding | 57, 62, 71 | 57, 64, 62 |
| and all else | 63, 54, 68 | 58, 48, 57 |

So we expect about 15 ms a stage from the leader, and 0.1 s a tick. That is less than we had hoped for.

**`ticks` showed no gain.** With 81 real workers a run's stages took 0.34 s (0.32 to 0.37) before, and 0.36 (0.35 to 0.66) now, and the leader's CPU time rose from 0.56 s to 0.68 (0.62 to 0.80). There the workers share 8 cores, so nothing can overlap.
With 400 links to one worker, the stages took 1.26 s (1.20 to 1.35) before, and 1.56 (1.46 to 2.05) now. We suspect that worker's one lock, which 15 threads shared and a relay took for each piece. It now takes it for each reader, and two pairs of runs on a busy machine then gave 2.00 and 2.03 s before, and 2.58 and 1.89 now. That settles nothing.

Without a cluster, `small-runs` published one page in 83 to 97 ms before, and 68 to 99 now, as the medians of three runs each on a busy machine.

## Our mistakes

- **Idle helpers could fail a sound task.** Each one that failed used up one of the task's ten tries. A task now gets no more hedges after five failures.
- **A spare that had restarted never helped,** since only shadows end a probation, and a spare has none. It now comes after the fit ones.

## Not built

- **To forward each piece on arrival.** A relay would send n parcels instead of √n, which is what the grid is there to avoid.
- **To drop the first hot-key stage from small runs.** In a warm tick on 500 machines its inbox had about 18 MB, mostly the giant domain's term counts. One owner would need 0.25 s just to receive those, at the 73 MB a second that we measured, and the whole stage took 0.19 s. The second such stage has saved state, and so must run.
- **To write from the sender's thread, or to put all links on one selector.** With 400 links, the system calls and wake-ups of the links' threads take about half of the leader's CPU time in a run. They spread over its cores, so we estimate 5 ms a stage on the critical path. On a worker the whole exchange took 0.9 ms a task, on a grid of 81.
- **To hedge a long task at the median.** A repeat from the beginning ends at twice the median at best, and on 500 machines nearly all tasks had ended by then.

## What stands in the way

Among 48 workers or fewer, blocks go straight to their readers, so a lost zone still starts the run again. So it does on the grid if a task had reported while its last parcels were under way.

A machine that is up to 2.5 times slower still ends its stage, since a second attempt starts from the beginning. Only smaller tasks cure that, and the scheduler now spreads them. A stage of 5 s took this long, in one run each:

| tasks a worker | no slow machine | one 2 times slower | one 4 times slower | the tasks' time, against one a worker |
| --- | --- | --- | --- | --- |
| 1 | 6.2 | 9.6 | 12.0 | 1 |
| 2 | 6.4 | 9.3 | 9.3 | 1.11 to 1.15 |
| 5 | 6.1 | 6.7 | 6.0 | 1.00 to 1.07 |

Five tasks a worker make five times the files, which those sleeping tasks do not pay for. On 500 machines a file took 0.2 to 0.65 s, so that would pay only in stages of about 20 s and more.
