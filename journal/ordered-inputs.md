# Ordered inputs

**The problem.** The last line of a key won. With two crawlers, a slow worker's older fetch replaced a newer page or brought back a deleted one, and within a batch the files' names decided.

## Where the value lives

98% of a recrawl's lines differ from the kept record only in their fetch time. The time must move on even so: after A on Monday and A on Wednesday, a late B from Tuesday must lose.

| option | verdict |
| --- | --- |
| in the record | every refetch would rewrite the record's row, and a small body with it. Deletes have no record |
| in the fingerprints | those are derived: a full run rebuilds them, and clean-up drops an old version's |
| a Z-set of its own | chosen. Rollback, cutover, backup and compaction already handle any Z-set, and an input without values has none |

The first two were rejected by reasoning, and not built. The stage that finds the changes may not write, since a run may start again after it. So the new values take one more shuffle.

## Decisions

- **A line gets its value when it is accepted,** in its part's index. A run never asks the job about the order, so the old job and a deployment's build agree, and web archives order an input that declares nothing.
- **A value names its field.** Otherwise a change from `offset` to `version` would freeze every key at its old, greater value. Resetting the order at the cutover would need the same again after each rollback across it.
- **Validators are XORed with their record's fingerprint.** The first design cleared them whenever a line changed the record. Then every plain line needed a lookup, and a rollback's own lines wiped what it had just restored.
- **Values have their own hash in a receipt,** so a batch is still a duplicate after a deployment changes the order.
- **A snapshot's guard is exact,** unlike the sample that counts deletions, since one undone record matters. It holds only the keys that are newer than the snapshot's oldest line.

**What went wrong.** The new component of `Input` changed the plan hash of every job, which stores have recorded; `RecordedPlanHashesTest` caught it.
And the JDK's parser of times took more than all the rest of accepting a short line: 16.5 to 18.6 core-seconds for the batch below. `UsualTimes` brought that to under 11.

## What an independent review changed

- **A time and a number did not compare, and the later line won.** One producer that writes milliseconds, as pandas does, could thus replace newer records. To rank one kind above the other would silently drop that producer's lines instead.
  Such a batch is now refused. The input's kind is read from any one of its values, so rollbacks and snapshots need no bookkeeping. At first that check was trusted for a second and not repeated at the commit, so two kinds could race in beside an input's first values, a snapshot or a rollback.
  It is now a `Precondition`, like the other guards. A receipt names the kind of its batch's values, so a verdict is carried forward from memory, and only a rollback or the other kind makes a server read again. That cost about 80 lines.
- **An upload that a deployment overtook was accepted without values.** The check ran only for a store's first batch, and for staged files, whose refusal was then final. It is now one of the `LateChecks`.
- **The snapshot's guard was quadratic on a table's dump,** whose oldest row makes every key a candidate. Sums of hashes first ruled out the keys whose values were the same on both sides, but a dump that changed most values still took many rounds. The guard now sorts all lines by key, in a temporary file, and reads the snapshot twice whatever its size.

## Records from before the order

At first a record that was accepted before a deployment added the order had no value, so an older line replaced it once. Everyone who adopts the feature would have met that.

| option | verdict |
| --- | --- |
| the deployment's build writes the values | not built. A build that keeps its steps maps no record, the old job publishes ordered batches meanwhile, and a rollback would drop the values again |
| read the record's value before every line that would replace it | not built. It adds a read of the body to each change, for good |
| read it unless the key's stamp came with that very record | chosen, as `DeclaredOrder`. The record may be live, quarantined or pending |

A validator ties a stamp to its record, which also catches an order that was removed and added again. That costs 8 bytes a key where the field is declared, and about 300 lines. Its time was not measured.
The first version only compared a line with the record. A delete without a value then lost that value, and a record of the year 9999 froze its key. Now the key takes the value, unless it is over a day ahead of the line's batch.
Each read from a pending compressed file unpacks that file from its start, so it is faster to publish such batches before the first ordered ones.
The snapshot's guard at first read only stamps, so an older snapshot could undo such records without `--confirm`. It now replays each key through `DeclaredOrder`, as a run does. With the sort, that cost 100 lines, and a pass over the records where the field is declared.

An input without `orderedBy` exports web archives' dates in `_deltaforge_fetched`, which every input reads. That is one exception to `webindex`'s rule that other fields are ignored, under a name that no crawler writes. A file of dates beside the lines would need none, but whoever copied only the lines would lose the order unawares.

## What it costs

About 1,500 lines, of which a third are the snapshot's guard and the export.

Each row is three recrawls that refetch every key and change 2%, through the command line. Figures are core-seconds of the whole process, its start included, on a machine that was busy with other work.

| input | order | `submit` | `run` | MB that a run adds to `input/` |
| --- | --- | --- | --- | --- |
| 200,000 pages of 2 KB, `webindex`'s steps | none | 7.6, 8.1, 8.0 | 24.7, 25.3, 24.6 | 3 |
| | by time, still with the JDK's parser | 10.1, 8.5, 9.1 | 22.4, 27.0, 22.7 | 8 |
| 3 million lines of 100 bytes, only copied | none | 8.5, 8.9, 9.5 | 18.6, 16.5, 18.2 | 3 |
| | by time | 10.6, 10.8, 10.8 | 23.0, 25.2, 25.5 | 59 |

So an unchanged line costs 0.6 µs more to accept, 2.3 µs more in the run, and 20 to 30 bytes until compaction. That is lost in the noise of a run on pages, and adds two fifths to one that does nothing else.
The run's share is a second lookup, the shuffle and two written rows. To spare the shuffle, the stage that finds the changes would have to write.

An input without values has no such Z-set, and makes no lookup in it. Release 0.2 ran the short lines in 14.8 to 16.9 core-seconds and accepted them in 6.7 to 7.3. Its process also started in 1.4 less, which is most of the difference.
