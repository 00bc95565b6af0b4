# A read that fills the heap quarantines sound records

**Found by** an independent trial of reading and the clients.

**How it showed.** A record that needs 20 MB was quarantined for exhausting 492 MiB, while a consumer repeated a large read.

**Cause.** Isolation keeps out other tasks, but not requests. The read freed its memory just as the task failed.

**Fix.** `HeapUse` counts what other threads allocated during the task. A record is blamed only if they cannot have filled 60% of the heap, or if it allocated more than all of them. See [verdicts](../verdicts.md).

**Test.** `HeapUseTest`.

**Cost.** On a very busy server, a record that asks for one huge array may take several runs to be named.
