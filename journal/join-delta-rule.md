# A join's delta rule that skips pairs which never exist

## The problem

An independent review gave one join key 40,000 left rows, deleted them all, and added 40,000 right rows. No pair exists at any
time, yet the run took time quadratic in those rows. There were two causes.

1. Each changed row walked the whole other side, as it was before *and* after the run. So every row that went was tried against
   every row that came, only to get the weight zero.
2. If the deletion had been published by an earlier run, the saved side still held each row and its retraction, until compaction.
   Every changed row stepped over all of those to find nothing.

## Options

These were weighed by reasoning, and only the last was built.

| option | why not |
| --- | --- |
| The textbook rule, `ΔL ⋈ R after + L before ⋈ ΔR` | It really sends each pair of a row that goes with a row that comes, once with each sign. That is still quadratic, and it calls the job's function on pairs that no rerun would show it. |
| A block nested loop, with one pass over the other side for each block of changed rows | It divides the quadratic cost by the size of a block, but does not remove it, and a block needs memory. |
| Compact the key before the run | It mends the second cause only. |
| **Split the left side into gained, lost and kept rows** | Chosen. |

The change is `gained × R after − lost × R before + kept × ΔR`. Each pair in it exists before or after the run. Only a pair whose two
rows both change in weight is sent twice.

For the second cause, the live rows of a side are copied to the task's spool after four passes, and later passes read that copy.
Copying at once would cost every ordinary key, with its one or two changes, an allocation and a write.

## Result

With 40,000 rows on each side and 400,000 quiet ones, on a busy machine, one run each:

| the left rows were deleted | incremental run, CPU seconds | full run |
| --- | --- | --- |
| by the run before | 0.35 | 6.4 |
| in the same run | 0.44 | 9.1 |
