# A file's place, and when a position moves

[A replay or reload is now one batch](one-batch-reloads.md), which has replaced the turns and the search for copies below.

## The problem

Trials gave 25 scripts against sources, with two causes. A folder's order came from the present times of one listing. And a replay, reload or skip was a bare move of the position, which knew neither what it was a position of, nor whether the records would follow.

## What was decided

**Each file has a place:** the step in which it was first taken, and its turn in that step. A replay or reload follows the places, and repeats the operator's earlier choices. Format 6's marks already have a step and, except on S3, a time, so nothing is migrated.

**A replay or reload is a view until its first batch commits.** Before that, the source says what it cannot bring back. A skip and a proven loss are saved at once.

The options below were reasoned about, and not built.

| option | why not |
| --- | --- |
| Save the place of the bad file alone | One `sed -i` over the folder renews the times of the files behind it too. |
| Keep the waiting places in the registry | It is small, and `source remove`, which every change of an option needs, clears it. |
| Take only the files that two listings both have | A steady arrival of files with old times would starve the source. |
| Let a file that is open for writing hold up the others | It is not finished, and a crawler keeps one open for hours. |
| Take a deletion after the rollback as the operator's word | A clean-up job deletes at any time. So 0.3.0's recipe, `rm` and then `--replay`, is refused now. An emptied file says the same without doubt. |
| Save every lost position | A mistyped URL would cost a reload. A topic's id or a version's id proves the same at each read, so only offsets need it. |
| Refuse a second source beside a table | A table beside a folder is sound. |
| Reload a table by a snapshot when its input gains a field | That deletes what others have put in the input. |

## What went wrong on the way

A refused reload used to stay ordered, and `--skip-changed` then continued it. Once it changed nothing, the two choices blocked each other. So files that are taken again have batches of their own, ahead of any new file, and Kafka got the option `partial_updates`.

A source that stops commits its places, which makes a version with no change. Sparing that commit for a lone file was tried, and undone: a newer file can arrive before the correction.

`RandomSourcesTest` found a needless stop at seed 23: an archived copy that a reload had taken counted as undone when the reload was rolled back.

An independent trial then broke the first rules in six ways, with two causes. A path had one mark, though it can have had several contents. And facts were inferred from times, which tie and go backwards. Now each taken content has a mark and a place of its own, and lateness and the folder's identity are saved. A place once held the file's time, so an archived copy could change its turn among files of the same second.

Keeping the marks of deleted files through a reload would take memory for millions of them. So the reload notes its step, by which a later replay finds them in the marks' history.

## Several sources of one input

A place orders the files of one folder only. So each step also marks its batch's id, whose receipt has the batch's number for ever: the file's *turn*. A folder takes no file while another has an earlier turn to bring back, and `source sync` lets the replays alternate until none can go on.

| option, reasoned about and not built | why not |
| --- | --- |
| Refuse a replay whose batches interleave with another source's | It leaves the operator no right way. It is kept for Kafka and users' sources, which cannot be told where to stop, and for format 6. |
| Mark the count of accepted batches | Another source can commit between that look and the commit. |
| Derive the other's next turn from its steps alone | A step whose files are gone would make each source wait for the other. So a replay that waits saves its next turn. |
| Wait for removed sources too | To remove a wrong source and roll back is the usual case. One that comes back is told that its turn has passed. |

The first version had four exemptions: reloads, ordered inputs, tables, and a topic that had nothing undone. [Each was a bug](bugs/older-records-of-one-source-undid-anothers.md). The rule is now that no record is taken on top of another source's newer one, unless the operator agrees. Every source that shares an input marks its turns, new records wait for all that others have to bring back, and whatever cannot alternate asks first.

| option, reasoned about and not built | why not |
| --- | --- |
| Let a reload pause the other folders, so that all take turns from the start | It publishes old values until each has replayed, and fails for good where taken files were deleted, which is allowed. A rollback and replays give that order already. |
| Only ask when a topic has moved on, and never make it wait | A topic that goes on during a folder's long replay would still be overtaken. |
| Compare the keys, and ask only if some are shared | The input does not record which source wrote a key. |

A table that starts over counts as a new source, since it brings only its present rows. Batches from `submit` belong to no source, and a reload goes over them.

## What remains

- A replay of a compacted topic cannot tell which tombstones Kafka has dropped.
- A restored broker goes unnoticed if no look saw the loss, the epoch is the same, and the last taken message's offset now has no readable message.
- Moves to another input left no trace in format 6. Its skips are [found in the receipts](upgraded-sources.md).
