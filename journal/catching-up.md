# Catching up after a restore

**Partly replaced** by [A restore copies, and never replays](restore-copies.md).

**The problem.** After a restore an operator repeated the later batches and deployments by hand, under ten lines of rules. A forgotten `deploy` dropped a field from every later batch and spent their ids.
The launcher then looked for what was missing by ids and times. It missed a late return to an earlier job, a cancelled job that had gone live on the copy, and other records or another order under the same ids. It compared a second restore only with the first.
Over a dozen [bugs](bugs/README.md) had this cause, and each fix had added a rule.

**The rule.** A command carries the history over, and stores are compared by their histories.

| option | outcome |
| --- | --- |
| Replay the old log's batches, with a `deploy` and a run at each cutover | Our first plan. It fails in the usual case, since clean-up deletes a batch's files as soon as the batch is published. The log of deployments also keeps only the last ten, without their places. |
| Keep all uploads until the next backup, and put deployments into the batch log | Every store would pay with its whole upload traffic, and would have to know of its backups. |
| Copy the old store, reading each file from the backup if that has it | **Tried first by the command.** Files never change, so the result is the old store, with its versions, pins, refusals and saved answers. It fails if a file from after the backup is lost. |
| Replay from the producers' files, by the old store's receipts | **The fallback.** It needs only the logs of batches and deployments, and the jars. |

The replay needed no new field in the format:

- A deployment's place decided only in which schema version a batch was read, and each receipt has that version. So all deployments are copied at once. Each batch is read in its own version, and must give the receipt's hash.
- A batch that a rollback has undone becomes an empty batch with the same content, and so does the rollback. Its files are not needed. Only a rollback into the backup's own batches is carried out.
- A receipt has its place and the random name of its upload. Two stores that share one share the history before it, so a chain of hashes would add nothing, and this also works for released formats.

**Wrong guesses.** Replayed batches first kept their original receipts. That broke the last rule: a repeat after `--skip` took the store for a plain prefix of the old one, and brought the skipped batch back.
The replay also wrote into any copy of the store that it was pointed at, such as another backup. `restore` now marks its target. `RestoreTest` found both.

An independent review found three more guesses that gave wrong results:

- *A deployment decides only a batch's schema.* It also decides the field that orders the lines, so a receipt now names that field.
- *The mark need only name the store.* A repeat with a newer backup then left out the batches between the two backups. The mark now names the backup.
- *An old store's receipts are its own.* If a replay made it, an empty rollback has another store's numbers, and a second replay brought an undone batch back. An empty batch now stays empty.

**Limits.** Clean-up drops a quarantine's keys with its log entry, so a replay can only name it. A replay asks costly maps again for the later batches. If the old logs are lost, no fix is possible.

**Cost.** 1350 lines of the product were added, and 288 deleted. The runbook's steps are shorter by a third. Runs and uploads pay nothing. A restore reads the old store's files once more than `backup` did, to choose its way before it writes anything.

## A repeat must not unmake a finished copy

A repeated `restore` used to delete the copy's logs, and mirror the old store's folders, before it had new logs. If the old store was lost meanwhile, so were all batches since the backup.
Now a repeat only adds files, and swaps the logs last. To delete the surplus files right afterwards was rejected: the check of the new logs may have passed thanks to one of them. Clean-up takes them later.

A `clean` during the repeat took the added files for garbage. To look for a clean-up after the swap only reported that loss, and the next repeat found nothing left to do.
Now each of the two makes a marker and then looks for the other's (`RestoreFence`), on folders too. The restore's marker names the logs that it replaces, so it also stops a process that opened those and cleans much later.
A halting pin would have needed no new marker, but it lapses by the clock. The price: after a killed repeat, nothing is cleaned until the next repeat or the first version. It cost 55 lines.
