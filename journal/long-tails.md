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

`qa/benchmarks/residents/run` has two benchmarks. `tails` runs the real scheduler and exchange on 36 owners and 8 spares, whose tasks sleep. `ticks` runs the real engine and leader with hundreds of links, and verifies the store at the end.

The figures are still to come.

## Not built

- **To forward each piece on arrival.** A relay would send n parcels instead of √n, which is what the grid is there to avoid.
- **To drop the first hot-key stage from small runs.** In a warm tick on 500 machines its inbox had about 18 MB, mostly the giant domain's term counts. One owner would need 0.25 s just to receive those, at the 73 MB a second that we measured, and the whole stage took 0.19 s. The second such stage has saved state, and so must run.
- **To write from the sender's thread, or to put all links on one selector.** With 400 links, the system calls and wake-ups of the links' threads take about half of the leader's CPU time in a run. They spread over its cores, so we estimate 5 ms a stage on the critical path. On a worker the whole exchange took 0.9 ms a task, on a grid of 81.
- **To hedge a long task at the median.** A repeat from the beginning ends at twice the median at best, and on 500 machines nearly all tasks had ended by then.

## What stands in the way

A machine that is up to 2.5 times slower still ends its stage, since a second attempt starts from the beginning. Only smaller tasks cure that, and the scheduler now spreads them. A stage of 5 s took this long, in one run each:

| tasks a worker | no slow machine | one 2 times slower | one 4 times slower | the tasks' time, against one a worker |
| --- | --- | --- | --- | --- |
| 1 | 6.2 | 9.6 | 12.0 | 1 |
| 2 | 6.4 | 9.3 | 9.3 | 1.11 to 1.15 |
| 5 | 6.1 | 6.7 | 6.0 | 1.00 to 1.07 |

Five tasks a worker make five times the files, which those sleeping tasks do not pay for. On 500 machines a file took 0.2 to 0.65 s, so that would pay only in stages of about 20 s and more.
