# Backups that can be restored, and room that comes back

An independent review found five faults in backups and clean-up. None gave a wrong answer, but two could cost data on the day that a backup is needed, and three could keep a disk full.

## `verify` passed a copy that could not be restored

One flipped bit in a pending batch, or a missing file of batch ids, passed both `backup` and `verify`. The first run or `submit` on the copy then failed. `verify` looked at one version, and a store is more than that.

We listed what a run, a batch and a clean-up can come to read, and `verify` now reads all of it. That added four things which the review had not named: the jar of a job that waits to be built, the input that a pending rollback returns to, the log entries of
older kept versions, without which clean-up stops, and the parts of a published snapshot, which the next snapshot names again without reading them.

| option | verdict |
| --- | --- |
| `backup` decodes what it copies | It would not see damage that the copy suffers later, and one bad bit would leave the operator with no backup at all. Not built |
| `verify` runs the job on the pending batches | It would call costly maps, and fail on a poison record that is no damage. It would also skip the bodies of unchanged lines. Not built |
| **`verify` reads every line, as tasks, without the job** | Chosen. It works for an input that only another deployment declares, and for a version of 0.1, which this release cannot recompute |

## `backup` stopped a server of 0.1

A backup of a busy store pins it, and the pin was written in the newest format. Refusing such a backup would have been simpler, but the upgrade notes advise exactly this one. So a pin now takes the format of the entry before it,
which also holds for formats yet to come. `EarlierFormatsTest` fails if a pin gains a field that an earlier format lacks. The price is that a pin in format 1 cannot freeze the checkpoints. If the store is upgraded and cleaned during that very backup, the backup fails and says so.

We ran every reading command on stores of 0.1 and of `e80d6dd2`. Only `pin` changed a file, and the earlier release then still accepted, ran, cleaned and verified.

## Killed runs filled the disk

Three killed runs of a batch of 40 MB each left about 18 MB, which only a published version could free. Now they leave 18, 37 and 37 MB in all.

| option | verdict |
| --- | --- |
| Delete drafts by their age | A run that was only asleep would publish a version without its files |
| Clean-up publishes an empty version, which ends all drafts of it | Safe with no new protocol, but readers would see versions that no run made, and it would end the living run too. Not built |
| A lease for each draft in the upkeep log | Two more commits in every run. Not built |
| Writer and cleaner race to rename one marker | Built first, and safe in Spin. But that model left out that a failed call may take effect later: a repeated `mkdir` could bring the marker back after the writer had renamed it. Never committed |
| **Each makes its own marker, and then looks for the other's** | Chosen. Every step can be repeated or arrive late. `model/abandoned.pml` has a counterexample for each of its five safeguards |

At first every draft had markers (6458d5a8), which cost each version two more synced folders, and on HDFS one more barrier. An independent review changed three things:

- Only a draft that can leave much behind has them: a large run's, a branch's, or any before its process has published, as all in a crash loop are. A server's small runs make the same calls as before.
  The price is that a small batch whose run writes much, such as a rollback, can leave one draft that stays until its version is published.
- A run that was taken for dead starts again without markers. Otherwise a slow `run` that cron starts again and again could be ended by each later one, and none would finish.
- Each side looks for its own marker too. A NameNode that is cut off from its journal answers a repeated `mkdir` from memory, so a failover could lose a marker that had been acknowledged.
  Spin's model takes a marker to be durable once made, and could not show this. `HdfsFaultsIT` does.

Our first thought was that clean-up should abandon all drafts but the latest. Two living runs beside a periodic clean-up would then end each other for ever. So clean-up waits a day, and only a process that has not published yet, or a run that finds the disk full, is bolder.

## A failed rollback stopped clean-up for a day

Its hold must stay while the batch may yet appear. A repeat under the same id now drops it. That alone would help few, since the command line draws a new id each time. So clean-up also fences such a request after a minute, and not a day,
unless that would refuse an older upload. A test then showed a second fault: the hold was shortened to the number of accepted batches, so any pending batch kept it, and on a full disk that batch cannot run. It is now dropped if its rollback is not in the log.

## Deleted bodies stayed on disk

Only compaction counted dead bytes, so a blob file that a run released was never counted, and a few rows of another input kept 40 MB on disk. Now each run's state is compared with the one that it started from, which also counts the sets that a rollback or a new job drops.
In the review's case `input/` goes from 42 MB to 1 MB. A sibling was a file in which the survivors are bodies too. Those are now moved once the file holds four times their size in other dead bytes.
At first they were moved into one file with their new rows. If those were the larger part, the next merge stranded the bodies again, and so on until the budget was spent: 30 s for one page
that compresses well. Compaction now writes bodies and rows to separate files.

Bytes that were already lost to the count in an existing store are not found again. They go when compaction rewrites the rest of their file.
