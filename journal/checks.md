# Checks before publishing

**The problem.** In a trial, a site answered 404 during one crawl. The index fell from 2,779 documents to 58, a follower copied that, and nothing warned.

## What a held run leaves behind

| option | verdict |
| --- | --- |
| keep the draft, and commit it on approval | not built. Clean-up, backups and other writers would all have to know of a version that is not one |
| keep only the figures, and run again | chosen. It costs one more run in a rare case. Costly answers are kept, as after any failure |

A deployment's build may take hours, so a server keeps a held one on its branch, and lets it catch up. A branch stops clean-up, so that wait ends after an hour.

## What an approval is

| option | verdict |
| --- | --- |
| a batch | not built. It would wake the scheduler for free, but it lies after the batches that it covers, so a bounded run must look ahead, and the old job would publish the approval of the new one |
| a file beside the logs | not built. It has no compare-and-set, and backups would leave it out |
| a field of the deployment log | chosen. Each run and each status reads that log anyway, so a store without holds pays no request |

With a steady crawl, each retry makes a new hold before an operator has read the last. If only the newest could be approved, nobody could approve what they had seen. So the last 64 stay open.
The run after an approval ends at exactly the approved batch. Without that, one more violation in a later batch holds the approved ones again.
A cutover cannot stop at an earlier batch, and neither can a run that quarantines. So an approval is a rule too: the shown size replaces the largest one, and a table that must be empty may have exactly the shown digest.

A bare `approve` at first took the newest hold, and an independent review had it approve a violation that came after the operator had looked. To require the id would break scripts, and the oldest hold may be a worse result than the one that was seen. So a bare `approve` is refused once the findings have changed.

## What else had to change

- **Automatic quarantines** were accepted before the commit. Each held retry would have added them to the log again, and each of those batches would have started the next retry. The checks now come first.
  That missed an approved run which passes, quarantines, and is then held by a later batch. Once such a hold is open, a run tries all the batches before it quarantines.
- **A failed run was retried for each new batch,** even on a schedule of 30 minutes. A held one waits for the period.
- **Approved violations stay in their table.** To ask for a new approval for each version would stop the pipeline for good, so only rows that the last version lacks count.

A check that passes reads no file: sizes are in the digests, and the sizes of the last day are 25 numbers in a note.
