# Batches waited for the check after a full run

**Found by** [a trial of the limits](../pushing-the-limits.md).

**How it showed.** With 10,000 kept versions on S3, `run --mode full` took 165 s on 2,000 small pages. A test that blocks the check's reads showed that no batch is published meanwhile.

**Cause.** The check of the older versions ran on the one thread that makes a server's runs, though no run depends on it.

**Fix.** It runs on the thread of clean-up, with the runner that `verify` uses. The caller of the full run still gets its answer only afterwards. The check itself is unchanged.

| option | verdict |
| --- | --- |
| Read ahead in the walk | Not built. It divides the stop by 32 at best, and holds as many states. A repair would still stop all versions |
| A thread of its own | Not built. The server's clean-up would follow the next run, and delete files that the walk has listed. The check would take that for damage, and might spend its two repairs on sound versions |
| **The thread of clean-up** | Chosen. Clean-up follows the check as before, and two checks never overlap |

**Test.** `OlderVersionsCheckTest`, both of whose tests hang without the fix. `SchedulerTest` has a check that fails, and a term that ends during one.

**Cost.** Versions are published during the check while clean-up and the compaction between runs wait, so the store grows for that long. `status` shows no run meanwhile. The check takes as long as before, and so does `log`, which holds up no batch. The trial on S3 was not repeated.
