# A shorter path for a tick

With resident workers, we logged each step of a tick on 16 local workers of a quiet machine, and each call to the NameNode on a busy one.

| step of a warm tick | s |
| --- | --- |
| 96 uploads, of which 0.1 for the last two commits of the batch log | 0.40 |
| the pause, and the leader's reads | 0.06 |
| three stages before the map | 0.06 |
| the map, with its file | 0.13 |
| two later stages, with their file | 0.16 |
| the commit | 0.07 |
| until a follower's reader has a row | 0.04 |

No step of a warm tick stands out. The large waits were those of cold processes.

## What changed

| change | problem | gain by itself |
| --- | --- | --- |
| `FollowerWarmer` reads the logs, the state and the job every few seconds | A new leader walked each log slot by slot, and then fetched and loaded the job | From taking the lead to the first stage: 0.3 s on the quiet machine. It was over 2.5 s on the busy one |
| `WarmUpRuns` makes four discarded runs beside the first build | Spark builds, so the resident workers met the job in the first tick | That tick's stages fell from 2.1 s to 0.6 or 0.7, and the tick from 4.4 times a warm one to 2.2 or 2.3 |
| the pause shrinks from 8 waiting batches on, not 64 | After a build it took up to 0.5 s | 0.02 s of a warm tick, by its formula. We dropped it for that, and took it back when the first tick showed the rest |
| a pack is located once, not once for each upload | 96 calls to the NameNode | About 25 are left. Not timed |
| an upload that its client gave up is not waited for, once its batch is accepted | Beside a slow link the leader waited 1.4 s for it | Not timed |
| a hedge gets its pieces from their makers | It waited 0.4 s for those that the frozen worker held | See [the measurements](slow-machines.md#on-resident-workers) |

## Built and withdrawn: the maps' file, finished later

Small files of derived state already travel to the last stage. We let the maps' file of kept input do so too, so that a run waits for the storage once.

- The first version copied segments, and so left out files with bodies. Even small pages have those, and the map took as long as before.
- The second (`76564c334`) saved the file as it was, under a new name. `RandomCostlyMapsTest` failed it: a runner that makes lost blocks again sends another attempt's file, whose blob ids are drawn anew, and the audit refuses the run.

It would be sound on runners that never make a block twice. But on 250 real workers that write took only 0.09 to 0.15 s, where we had taken it for 0.55; the rest was the read of a dictionary. That does not pay for a second path for kept input.

## Not built

- **Fewer stages before the map.** They take 0.06 s locally, and 1.1 s on 250 workers, where their median tasks add up to 0.1 s. So the cost is the floor of any wide stage. If whole lines travelled with their keys, the fetch could go, but the rules of order and quarantine all read that row.
- **Cheaper empty files.** A witness and a draft's seal each take three journalled calls where two would do. We estimate 0.02 s a tick.
