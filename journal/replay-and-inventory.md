# A replay decides nothing, and one inventory says what a store needs

**Partly replaced** by [A restore copies, and never replays](restore-copies.md).

## The problem

Nine bugs came from a restore that guessed: it approved every hold, quarantined by count, and took a lost version log to mean that all was published.
Others came from five lists of what a store needs, which disagreed.

## What was decided

- **Quarantines are replayed by their keys,** the automatic ones too. Clean-up archives the keys with the ids.
- **The old store's newest version becomes a *precedent*** in the deployment log: its place among the batches, its tables' digests, and its recent sizes.
  The next run ends there. Equal tables pass the checks, and later batches are judged by those sizes.
- **Without the version log,** clean-up's progress says how much was surely published.
- **`Inventory` lists, and `InventoryCheck` reads.** Callers choose only where the files are read, and what fails.

| option | why not |
| --- | --- |
| Have every replay publish the old store's version | It runs all batches since the backup on one machine. A store that has published cannot take later deployments in a repeat. |
| Approve holds whose digests are equal | It loses the recent sizes, so a held batch can pass afterwards. |
| Fail the restore if its run is held | The operator can neither finish it nor use the store. |
| Keep the keys in every receipt | Receipts are compared and sent between processes, and entries of format 6 would never get theirs. |
| Fail a backup on damaged marks | Tried. One source then leaves all records without a backup. `verify` fails instead. |

A wrong guess: after a held run, the copied job showed as still being built, and the approval of the run did not cover its cutover. Now a job stays live while its precedent is open.

## What it costs, and what is left

A replayed store's first `run` may make two versions. A repeated restore always copies and checks again.
Clean-up still has rules of its own, and does not read the inventory.
