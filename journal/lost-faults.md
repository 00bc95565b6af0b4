# Fault tests that lost their faults

The long suite had not run whole for a release's worth of changes. Five of its tests had one cause of failure: the fault no longer happened, or only by luck. None showed a bug in the product.

| test | what had happened | now |
| --- | --- | --- |
| `repairsThatCutCorners` | The planted bug ignores a quarantine's fingerprint, so it needs a stale one. In a recorded run, the first came in the same tenth of a second as a snapshot that restored the page. The unchanged test missed the bug in one of two runs. | Before any snapshot or rollback, the load sends one such quarantine, and reads the result. The random steps and their seed are as they were. |
| `theFilesOfABatchInTheWrongOrder` | The line that the test edits had been reworded. | The bugs are constants of `Bug`, and `BugIT` compiles all of them in CI, in 16 s. |
| `aStaleLatest` | Reads of rows had moved to another method than the one with the planted bug. | The same bug lies in that method. `BugIT` cannot see such a move. |
| a leader that never had an executor | A standby has executors before it is elected. | The script's cluster has no standby. A version took 59 s of the 60 allowed, at a load of about 120 on 32 cores. |
| a record that fills the heap in the JDK | This open bug needs a watchdog that gets a core late. The script did not show it at a load of 140. | The script gives the watchdog a busy core and the lowest priority. Two of three servers then froze in their first run, so it tries up to six. |

To run `repairsThatCutCorners` for longer would only have made the miss rarer, and every run slower.
