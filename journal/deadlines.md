# Every wait has a deadline on its progress

**The problem.** Independent trials stopped all versions with one stalled connection, one hung disk, one silent call and one deadlocked initializer. Nothing failed, so nothing was tried again or reported.

**The rule.** Whoever waits for a disk, a socket or a job's code has a number that shows progress, and acts once that number stands still. `ProgressDeadline` does this.
It counts looks and reads no clock, so a process that was frozen is not late. The watchdog of tasks already worked so. A wait for another of our threads needs no deadline if that thread's waits have one.

| wait | progress | limit | then |
| --- | --- | --- | --- |
| a request to S3 | bytes taken, or received | 20 s, or 10 s | ten tries |
| HDFS | its client's calls and packets | 5 to 10 s | a hedge, and five tries of a write |
| another server | its health checks, and that it still leads | 2 s | the next server |
| a busy leader's writes, to the store or its temporary folder | a probe's answer | 15 s | a follower that can write leads |
| an executor's disk | a probe's answer | 2 minutes | the executor ends |
| a function | rows | 10 budgets | the run fails |
| an initializer, or `define` | CPU time, which makes time count a tenth | 10 budgets, or 15 minutes | the run or the load fails |
| a costly call | the CPU time of its thread and of the JDK's HTTP workers | 45 budgets | the run fails, and keeps its answers |
| Kafka, PostgreSQL, OpenSearch, an Iceberg catalog | bytes, or the answer to a call | from 30 s | the connector fails |
| a failed run | | pauses of up to 30 s | the same as a connector |
| a connector after an outage | | pauses of up to 8 s | it tries for ever, and shows its failure |

## Options that lost

| option | why not |
| --- | --- |
| The SDK's `apiCallAttemptTimeout` | It fails a put on a slow link that is moving. |
| Give a costly call the 200 s of a function, and try again | Clients of models wait ten minutes, and each try is paid for. The silent call may also hold a lock that the next one needs. |
| Answer a challenge with a put | An empty put passes a link that drops large packets. A larger one must be synced within 3 s, which a busy disk may miss. |
| End an executor after 30 s without its disk | A saturated disk would cause a loop of restarts. Speculation ends nothing, so it comes first. |

## What has no deadline

- A call to a local disk cannot be ended. A process with nobody to take over waits for its disk.
- A costly call that keeps waking cannot be told from one that polls a slow service.
- A user's own source or sink has only the timeouts of its own client.
