# Shares of memory

**The problem.** Trials exhausted a process's memory with sound input in five ways. Each limit counted things (reads, batches, uploads, messages) whose size had no bound.

**The choice.** Each kind of holder counts bytes against a fixed share of the process.

| holder | share | beyond it |
| --- | --- | --- |
| long pages | a quarter of the heap; short ones fit an eighth | 3 s of waiting, then 429 |
| pending parts | the backlog's 2.5 KB each | 429, and smaller runs |
| zstd windows over 8 MiB | outside the heap: a third of its size, and at least 128 MiB | an upload waits 60 s, then gets 429. A file waits |
| Kafka's batches, queues, polls and large messages | a 32nd of the heap each, for each of two sources | fetches wait, or are repeated |

The shares are upper bounds that add up to more than the heap. A server that meets all of these loads at once has not been tried.
Two resident workers of 256 MB were, once: each held half of 5 million small records, and two runs changed half of those while eight senders repeated uploads. No task or upload failed, and full collections left at most 123 MB. We did not check that their caches were full.

**Options that lost.** These were judged by reading, and none was measured.

- *One pool for all.* An upload holds a window while it waits for a buffer, and a source holds a batch while it waits for one. In one pool those waits deadlock, and slow readers would starve the run that empties the backlog.
- *A turn of `downloads` for each long page.* A turn stands for 32 MiB, so 16 pages of 200 KB would use up a heap of 512 MB.
- *Charging a window as it fills.* The wait would then come while the reader holds a buffer that the windows' holders need. Charged at the frame's header, only a later and longer frame waits that way. To break that deadlock, a file exceeds the budget once no holder has advanced by 1 MiB for 20 s. To fail it instead could refuse the same batch on every try.
- *Reading only the first frame's header.* `cat` joins files with different windows, and `pzstd` starts with a skippable frame.
- *A smaller `max.poll.records`.* It is fixed when the consumer is made, and only 1 is safe for any topic.

**What the first diagnosis missed.** Kafka's consumer keeps the fetch of a paused partition, so shorter queues alone would still leave a producer's batch for each partition in the heap.
