# A busy server never quarantined a record that exhausted the heap

**Found by** an independent trial of [the rule on verdicts](../verdicts.md), which had caused it.

**How it showed.** While two clients paged through a table, a record that asked for 2 GB stopped every run.

**Cause.** All that other threads had allocated during the task counted as if they had held it at once.

**Fix.** Two more kinds of evidence. If a full collection has run, and the old generation's peak shows that none left the heap 60% full, then nobody filled it. And requests that have ended count only as the largest of them, times the most that ran at once (`RequestGarbage`). One large read still protects a sound record.

**Test.** `FullHeapIT.aRecordIsNamedThoughRequestsMakeMuchGarbage` and `HeapUseTest`.

**Cost.** While a task runs in isolation, each request reads its thread's counter twice.
