# A replay or reload is one batch

## The problem

Three scripts showed wrong answers without any fault. A reload of 5,000 files published versions with a long-deleted record, between its batches. A reload undid a correction that had come by `submit`. And a replay took a reused name for a correction. A fourth showed a stopped source that published empty versions, so that its input never looked silent.

[The earlier design](source-order-and-rewinds.md) made a reload of many batches safer step by step: a check beforehand, a count of owed files, turns between sources, a search for moved files, and guesses at what 0.3.0 had skipped.

## What was decided

**The intake holds all batches of a replay or reload, and accepts them as one.** No source, ours or a user's, needs code for that. The price is that a topic's or table's reload must fit the leader's temporary folder, and a folder's must have all its marks in the heap.

**A file needs its old name and bytes,** unless `--corrected` names it. The checksum is compared again when the file is parsed, since size and time can be kept.

**Another writer means a question.** The receipts say whether any other batch still counts in the input. That check is a precondition of the commit, so a `submit` that races the reload is not undone either.

**A stopped source saves its files' places in a log entry without a batch,** as a fence does.

**A writer that the server might not see stops the source,** unless the operator vouches for renames. A quiet minute used to pass for the end of its file, which was a guess.

These options were reasoned about, and not built.

| option | why not |
| --- | --- |
| Many batches, and hold runs until the last | A reload that fails half-way would stop all versions, or need its own rollback. |
| One writer for each input, with no way round | A correction by `submit` is the way out of a full backlog, and a seed by `submit` before a topic is common. |
| Ask only if the other writer's batch is newer | It needs each step's number in the log, which is what the turns were. |
| One `--confirm` for all doubts | Consent to a missing file would also cover another writer's records. |
| Keep the places in the registry | It is small, and `source remove` clears it. |
| Stop every source of 0.3.0 until it is reloaded | Taken files may be deleted, so that reload would put older values into sound inputs. |

## What went wrong on the way

At first a bare `--skip` or `--replay` also answered a changed file. An old test showed why not: an operator who repeats the answer to a rollback would skip a change unasked. So that needs `--confirm changed`.

Consent to overwrite also reset an ordered input at first. A review found that, and it now has its own word.

A step without a batch is in no version, which hid a skip from a later replay. Such steps now have a mark.
